//! Starting and stopping the processes of a local cluster.

use std::collections::BTreeMap;
use std::fs::File;
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Command, ExitStatus, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};

use nix::sys::signal::Signal;
use qlease_core::TrustBundle;
use qlease_registry::GatewayKey;

use crate::ports::{PortReservation, reserve_ports};
use crate::{ChildProcess, ClusterError, ClusterLayout, ClusterSpec, Node};

/// A listen address and a monitoring address.
const ADDRESSES_PER_NODE: usize = 2;

/// The replicas and gateways of one directory. Dropping it kills them.
#[derive(Debug)]
pub struct LocalCluster {
    // Fields drop in order: the processes end before their ports and directory are released.
    processes: Mutex<BTreeMap<Node, ChildProcess>>,
    pub(crate) spec: ClusterSpec,
    pub(crate) layout: ClusterLayout,
    pub(crate) routes: BTreeMap<(Node, u8), SocketAddr>,
    trust_bundle: TrustBundle,
    gateway_keys: Vec<GatewayKey>,
    nodes: Vec<Node>,
    ports: PortReservation,
    _directory_lock: File,
}

impl LocalCluster {
    /// Opens the cluster in `directory`, or creates one if there is none. Starts no process.
    pub fn open(directory: &Path, spec: ClusterSpec) -> Result<Self, ClusterError> {
        let layout = ClusterLayout::new(directory)?;
        let directory_lock = layout.lock_directory()?;
        let gateway_keys = layout.load_or_create_gateway_keys(&spec)?;
        let trust_bundle = layout.load_or_create_cluster(&spec, &gateway_keys)?;
        let replicas = trust_bundle
            .iter_replica_ids()
            .map(|replica| Node::Replica(replica.0));
        let gateways = spec.list_gateways().map(|(_, node)| node);
        let nodes: Vec<_> = replicas.chain(gateways).collect();
        let port_seed = u16::from_le_bytes([trust_bundle.cluster.0[0], trust_bundle.cluster.0[1]]);
        Ok(Self {
            processes: Mutex::default(),
            ports: reserve_ports(nodes.len() * ADDRESSES_PER_NODE, port_seed)?,
            spec,
            layout,
            routes: BTreeMap::new(),
            trust_bundle,
            gateway_keys,
            nodes,
            _directory_lock: directory_lock,
        })
    }

    /// Makes `source` connect to `address`, such as a proxy, for the replica `replica_index`.
    pub fn set_route(&mut self, source: Node, replica_index: u8, address: SocketAddr) {
        self.routes.insert((source, replica_index), address);
    }

    /// Returns the cluster's paths.
    pub fn get_layout(&self) -> &ClusterLayout {
        &self.layout
    }

    /// Returns the trust bundle as it was when the cluster was opened.
    pub fn get_trust_bundle(&self) -> &TrustBundle {
        &self.trust_bundle
    }

    /// Returns the gateways' keys. A new cluster has them registered. For gateways that a later
    /// [`ClusterSpec`] adds, the caller registers them with a client.
    pub fn get_gateway_keys(&self) -> &[GatewayKey] {
        &self.gateway_keys
    }

    /// Returns the replicas, then the gateways.
    pub fn get_nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// Returns the listen address of `node`, which must be one of [`Self::get_nodes`].
    pub fn get_address(&self, node: Node) -> SocketAddr {
        self.get_addresses(node)[0]
    }

    /// Returns the monitoring address of `node`, which must be one of [`Self::get_nodes`].
    pub fn get_monitoring_address(&self, node: Node) -> SocketAddr {
        self.get_addresses(node)[1]
    }

    /// Returns the listen addresses of the gateways of the site with index `site`.
    pub fn get_gateway_addresses(&self, site: usize) -> Vec<SocketAddr> {
        (0..self.spec.gateways_per_site)
            .map(|index| self.get_address(Node::Gateway { site, index }))
            .collect()
    }

    /// Starts every node that is not running. Does not wait until they are ready.
    pub fn start_all(&self) -> Result<(), ClusterError> {
        self.start_nodes(&self.nodes)
    }

    /// Writes the configuration of each of `nodes` that is not running, and starts it.
    pub fn start_nodes(&self, nodes: &[Node]) -> Result<(), ClusterError> {
        let mut processes = self.lock_processes();
        for &node in nodes {
            if self.nodes.binary_search(&node).is_err() {
                return Err(ClusterError::UnknownNode(node));
            }
            if processes
                .get_mut(&node)
                .is_some_and(|process| process.poll_exit().is_none())
            {
                continue;
            }
            self.write_node_config(node)?;
            let mut command = Command::new(&self.spec.program);
            command.arg(if matches!(node, Node::Replica(_)) {
                "replica"
            } else {
                "gateway"
            });
            command
                .arg("--config")
                .arg(self.layout.get_config_file(node))
                .stdout(Stdio::null());
            processes.insert(
                node,
                ChildProcess::spawn(command, &self.layout.get_log_file(node))?,
            );
        }
        Ok(())
    }

    /// Sends SIGKILL to all of `nodes`, then waits until they have ended.
    pub fn kill_nodes(&self, nodes: &[Node]) {
        self.signal_nodes(nodes, Signal::SIGKILL);
        self.lock_processes()
            .retain(|node, _| !nodes.contains(node));
    }

    /// Sends SIGSTOP to those of `nodes` that are running.
    pub fn pause_nodes(&self, nodes: &[Node]) {
        self.signal_nodes(nodes, Signal::SIGSTOP);
    }

    /// Sends SIGCONT to those of `nodes` that are running.
    pub fn resume_nodes(&self, nodes: &[Node]) {
        self.signal_nodes(nodes, Signal::SIGCONT);
    }

    /// Returns the process ID of `node` if it is running or paused.
    pub fn get_pid(&self, node: Node) -> Option<u32> {
        let mut processes = self.lock_processes();
        let process = processes.get_mut(&node)?;
        process.poll_exit().is_none().then(|| process.get_pid())
    }

    /// Returns the nodes that have ended without [`Self::kill_nodes`] since the last call.
    pub fn take_exited_nodes(&self) -> Vec<(Node, ExitStatus)> {
        let mut exits = Vec::new();
        self.lock_processes().retain(|&node, process| {
            process
                .poll_exit()
                .map(|status| exits.push((node, status)))
                .is_none()
        });
        exits
    }

    fn signal_nodes(&self, nodes: &[Node], signal: Signal) {
        let mut processes = self.lock_processes();
        for node in nodes {
            if let Some(process) = processes.get_mut(node) {
                process.send_signal(signal);
            }
        }
    }

    fn get_addresses(&self, node: Node) -> &[SocketAddr] {
        let index = self
            .nodes
            .binary_search(&node)
            .unwrap_or_else(|_| panic!("the cluster has no {node}"));
        &self.ports.addresses[index * ADDRESSES_PER_NODE..]
    }

    fn lock_processes(&self) -> MutexGuard<'_, BTreeMap<Node, ChildProcess>> {
        self.processes
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }
}

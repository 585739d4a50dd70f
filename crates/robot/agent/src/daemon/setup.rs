//! Keeps a running agent's site, gateways, settings and trust bundle up to date.

mod cell_search;
mod reload;
mod search;

use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use qlease_clock::{read_clocks, read_monotonic_time};
use qlease_config::ConfigError;
use qlease_core::{SiteId, TrustBundle};
use qlease_robot::{Robot, RobotConfig, RobotKey};
use tokio::sync::mpsc;

pub(super) use self::reload::FileWatcher;
use self::search::SiteSearch;
use super::shared_agent::SharedAgent;
use crate::cell_state::CurrentCell;
use crate::discovery::DiscoveryClient;
use crate::gateways::REMAINING_LOOKUP_TIMEOUT;
use crate::request_socket::SocketRelay;
use crate::site_state::SiteState;
use crate::store::generate_seed;
use crate::{AgentConfig, GatewayResolver, JoinState, join};

/// How often the files and the motion mode are examined.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct SetupTask<'a> {
    pub(super) agent: &'a SharedAgent,
    pub(super) key: RobotKey,
    /// The last valid content of the configuration file.
    pub(super) file_config: AgentConfig,
    pub(super) cell: CurrentCell,
    /// `file_config` with the site and the gateways at which the robot entered `cell`.
    pub(super) config: AgentConfig,
    /// The configuration with which the robot core runs.
    pub(super) active_config: AgentConfig,
    pub(super) site_state: SiteState,
    pub(super) client: DiscoveryClient,
    /// Present if `listen_address` has a fixed port.
    pub(super) relay: Option<SocketRelay>,
    /// Passes changed gateways to the UDP task.
    pub(super) resolvers: mpsc::UnboundedSender<GatewayResolver>,
}

impl SetupTask<'_> {
    /// Runs until the future is dropped.
    pub(super) async fn follow_changes(mut self, mut watcher: FileWatcher) {
        let mut search = SiteSearch::new();
        let is_stored = self.access_state(SiteState::has_equal_copies).await;
        let mut stored_state = is_stored.then(|| self.site_state.clone());
        let mut recorded_lease = None;
        loop {
            let mut reload = pin!(watcher.wait_for_files(self.agent, self.file_config.clone()));
            // A reload cancels the search, which can take seconds. It applies what that has learnt.
            let files = loop {
                let request = self.access_state(join::read_request).await;
                self.publish_status(request.is_some().then_some(search.join_state));
                tokio::select! {
                    biased;
                    () = search.advance_search(&mut self, request) => {}
                    files = &mut reload => break files,
                }
                let cell_result = self.record_lease(&mut recorded_lease).await;
                let site_result = self.store_site_state(&mut stored_state).await;
                let error = site_result
                    .and(cell_result)
                    .err()
                    .map(|error| error.to_string());
                self.agent.lock().site_storage_error = error.or(search.switch_error.clone());
                if let Ok(files) = tokio::time::timeout(CHECK_INTERVAL, &mut reload).await {
                    break files;
                }
            };
            self.apply_files(files).await;
        }
    }

    async fn store_site_state(
        &self,
        stored_state: &mut Option<SiteState>,
    ) -> Result<(), ConfigError> {
        if stored_state.as_ref() != Some(&self.site_state) {
            let state = self.site_state.clone();
            *stored_state = None;
            self.access_state(move |path| state.store(path)).await?;
            *stored_state = Some(self.site_state.clone());
        }
        Ok(())
    }

    /// Runs `access` on the state directory, in a thread so that a slow disk delays no renewal.
    async fn access_state<T: Send + 'static>(
        &self,
        access: impl FnOnce(&Path) -> T + Send + 'static,
    ) -> T {
        let path = self.config.state_directory.clone();
        run_blocking(move || access(&path)).await
    }

    /// Makes the core use `config` and `site_state`, and `bundle` unless it is outdated (R11).
    async fn apply_changes(&mut self, bundle: Option<Arc<TrustBundle>>) {
        let config = self.site_state.apply_to_config(&self.config);
        let resolver = GatewayResolver::new(&config.gateways, config.listen_address);
        let gateways = resolver.resolve_within(REMAINING_LOOKUP_TIMEOUT).await;
        let mut agent = self.agent.lock();
        let held_bundle = agent.robot.get_trust_bundle();
        let bundle = bundle.filter(|bundle| {
            bundle.cluster != held_bundle.cluster || bundle.epoch > held_bundle.epoch
        });
        if bundle.is_some() || config.site != self.active_config.site {
            let robot_config = RobotConfig {
                gateways,
                ..self.create_robot_config(&config.site, bundle.as_ref().unwrap_or(held_bundle))
            };
            let robot = Robot::with_pending_gateways(
                robot_config,
                self.key.clone(),
                generate_seed(),
                read_clocks(),
            )
            .expect("the settings and the trust bundle were validated when they were read");
            agent.replace_robot(robot);
            tracing::info!(site = config.site, "restarted the robot core");
        } else if config.robot != self.active_config.robot {
            let settings = self.create_robot_config(&config.site, held_bundle).settings;
            agent
                .robot
                .set_settings(read_monotonic_time(), settings)
                .expect("the settings were validated when they were read");
        }
        agent.apply_config(&config);
        if config.gateways != self.active_config.gateways {
            self.resolvers.send(resolver).ok();
        }
        self.agent.contacts_changed.notify_one();
        self.agent.storage_due.notify_one();
        self.active_config = config;
    }

    async fn set_fallback(&mut self, uses_fallback: bool) {
        if std::mem::replace(&mut self.site_state.uses_fallback, uses_fallback) != uses_fallback {
            self.apply_changes(None).await;
        }
    }

    /// Creates a configuration without gateways.
    fn create_robot_config(&self, site: &str, bundle: &Arc<TrustBundle>) -> RobotConfig {
        RobotConfig {
            site: SiteId::from_name(site),
            ..self.config.create_robot_config(bundle, Vec::new())
        }
    }

    fn get_trust_bundle(&self) -> Arc<TrustBundle> {
        Arc::clone(self.agent.lock().robot.get_trust_bundle())
    }

    fn publish_status(&self, join_state: Option<JoinState>) {
        let agent = &mut *self.agent.lock();
        agent.setup.join_state = join_state;
        agent.setup.directory_version = self.site_state.get_directory().version;
    }
}

async fn run_blocking<T: Send + 'static>(function: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(function)
        .await
        .expect("file access does not panic")
}

//! The threads of the ledger and the attester.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Select, Sender, TryRecvError};
use qlease_core::{Digest, MonotonicTime, TrustBundle};
use qlease_registry::{GatewayKeys, Role};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::quota::Permit;
use super::{Environment, Router};
use crate::attester::Attester;
use crate::event::LedgerEvent;
use crate::input::{AttesterInput, LedgerInput};
use crate::ledger::Ledger;
use crate::metrics::Metrics;
use crate::{ReplicaError, Transmit};

/// How long a worker takes inputs from one queue before it looks at its timers and other queues.
const BATCH_DURATION: Duration = Duration::from_millis(5);

/// An input with the permit that bounds its queue.
pub(super) type Queued<T> = (T, Option<Arc<Permit>>);

/// What both workers share with the network tasks.
#[derive(Clone)]
pub(super) struct Context {
    pub(super) environment: Arc<dyn Environment>,
    pub(super) router: Router,
    /// Selects connection limits only. The ledger and the attester decide what a key may read.
    pub(super) gateway_keys: watch::Sender<Arc<GatewayKeys>>,
    pub(super) metrics: Arc<Metrics>,
    pub(super) stop: CancellationToken,
}

pub(super) struct LedgerChannels {
    /// Peers, clients and gateways have a queue each, so that none can starve the others.
    pub(super) inputs: [Receiver<Queued<LedgerInput>>; 3],
    pub(super) events: Sender<LedgerEvent>,
    pub(super) bundle: watch::Sender<Arc<TrustBundle>>,
    /// By the fingerprints of their keys.
    pub(super) operators: watch::Sender<BTreeMap<Digest, Role>>,
    pub(super) paused_authors: watch::Sender<BTreeSet<Digest>>,
}

/// `channels` is dropped before `ledger`, so the attester ends before the database closes.
pub(super) fn run_ledger(
    mut ledger: Ledger,
    channels: LedgerChannels,
    context: &Context,
) -> Result<(), ReplicaError> {
    let read_time = || context.environment.read_clocks().monotonic;
    let busy_seconds = context
        .metrics
        .busy_seconds
        .get_or_create_owned(&vec![("thread", "ledger".into())]);
    let mut select = Select::new();
    for queue in &channels.inputs {
        select.recv(queue);
    }
    let mut configuration_version = ledger.get_configuration_version();
    // R8: each with the time at which the ledger read it, until deadlines of a later time have left.
    let mut read_removals = VecDeque::new();
    while !context.stop.is_cancelled() {
        let start = Instant::now();
        for queue in &channels.inputs {
            for (input, permit) in take_batch(queue) {
                // R6: frames that a replaced key has left in the queue would count as its successor's.
                let bundle = ledger.get_certified_bundle();
                if permit
                    .as_ref()
                    .is_some_and(|permit| permit.is_sender_replaced(bundle))
                {
                    continue;
                }
                let removal = permit.as_ref().and_then(|permit| permit.removal.clone());
                charge_work(permit, || ledger.handle_input(read_time(), input))?;
                read_removals.extend(removal.map(|removal| (read_time(), removal)));
            }
        }
        ledger.advance(read_time())?;
        if configuration_version < ledger.get_configuration_version() {
            configuration_version = ledger.get_configuration_version();
            channels
                .operators
                .send_replace(ledger.list_operator_roles());
        }
        let paused_authors = ledger.list_paused_authors(read_time());
        if *channels.paused_authors.borrow() != paused_authors {
            channels.paused_authors.send_replace(paused_authors);
        }
        while let Some(event) = ledger.poll_event() {
            if let LedgerEvent::GatewayKeys(keys) = &event {
                context.gateway_keys.send_replace(keys.clone());
            }
            let covered_until = match &event {
                LedgerEvent::Deadlines(deadlines) => deadlines.computed_at,
                _ => MonotonicTime::ZERO,
            };
            // The attester ends only when the replica stops.
            channels.events.send(event).ok();
            read_removals.drain(..read_removals.partition_point(|(time, _)| *time < covered_until));
        }
        context.send_frames(|| ledger.poll_transmit());
        if channels.bundle.borrow().epoch != ledger.get_certified_bundle().epoch {
            channels
                .bundle
                .send_replace(ledger.get_certified_bundle().clone());
        }
        busy_seconds.inc_by(start.elapsed().as_secs_f64());
        context.wait_for_input(&mut select, ledger.poll_timeout());
    }
    Ok(())
}

/// Runs until the ledger ends, so a replica whose storage fails stops signing at once.
pub(super) fn run_attester(
    mut attester: Attester,
    events: &Receiver<LedgerEvent>,
    inputs: &Receiver<Queued<AttesterInput>>,
    context: &Context,
) {
    // R11: the clock is read first, so every reading under an attestation precedes a suspension.
    let read_clock_and_events = |attester: &mut Attester| {
        let now = context.environment.read_clocks();
        loop {
            match events.try_recv() {
                Ok(event) => attester.push_event(event),
                Err(TryRecvError::Empty) => return Some(now),
                Err(TryRecvError::Disconnected) => return None,
            }
        }
    };
    let busy_seconds = context
        .metrics
        .busy_seconds
        .get_or_create_owned(&vec![("thread", "attester".into())]);
    let mut select = Select::new();
    select.recv(events);
    select.recv(inputs);
    loop {
        let start = Instant::now();
        while start.elapsed() < BATCH_DURATION
            && let Some(now) = read_clock_and_events(&mut attester)
            && attester.apply_next_event(now)
        {
            context.send_frames(|| attester.poll_transmit());
        }
        for (input, permit) in take_batch(inputs) {
            if let Some(now) = read_clock_and_events(&mut attester) {
                charge_work(permit, || attester.handle_input(now, input));
            }
        }
        let Some(now) = read_clock_and_events(&mut attester) else {
            return;
        };
        attester.handle_timeout(now);
        context.send_frames(|| attester.poll_transmit());
        busy_seconds.inc_by(start.elapsed().as_secs_f64());
        context.wait_for_input(&mut select, attester.poll_timeout());
    }
}

impl Context {
    fn send_frames(&self, poll_transmit: impl FnMut() -> Option<Transmit>) {
        for Transmit { link, frame } in std::iter::from_fn(poll_transmit) {
            if let Some(frame) = self.environment.filter_outbound(link, frame) {
                self.router.send_frame(link, frame);
            }
        }
    }

    /// Returns when a queue of `select` has an input, or at `deadline`.
    fn wait_for_input(&self, select: &mut Select<'_>, deadline: MonotonicTime) {
        let timeout = deadline.saturating_duration_since(self.environment.read_clocks().monotonic);
        if !timeout.is_zero() {
            select.ready_timeout(timeout).ok();
        }
    }
}

fn take_batch<T>(queue: &Receiver<T>) -> impl Iterator<Item = T> {
    let deadline = Instant::now() + BATCH_DURATION;
    std::iter::from_fn(move || {
        if Instant::now() < deadline {
            queue.try_recv().ok()
        } else {
            None
        }
    })
}

fn charge_work<T>(permit: Option<Arc<Permit>>, work: impl FnOnce() -> T) -> T {
    match permit {
        Some(permit) => permit.charge_work(work),
        None => work(),
    }
}

#[cfg(test)]
mod tests {
    use qlease_core::{ReplicaId, codec};
    use qlease_fixtures::{TestCluster, create_key, wait_until};

    use super::*;
    use crate::ReplicaOptions;
    use crate::keys::MemoryKeyStore;
    use crate::runtime::SystemEnvironment;
    use crate::runtime::quota::Quota;
    use crate::storage::MemoryStorage;

    #[tokio::test]
    async fn r6_queued_frame_of_a_replaced_key_does_not_reach_the_ledger() {
        let (mut bundle, identity_key) = (TestCluster::new(1).bundle, create_key(1));
        bundle.replicas[0].identity_key = identity_key.get_public_key().clone();
        let context = Context {
            environment: Arc::new(SystemEnvironment),
            router: Router::default(),
            gateway_keys: watch::Sender::default(),
            metrics: Arc::default(),
            stop: CancellationToken::new(),
        };
        let ledger = Ledger::open(
            ReplicaOptions::new(ReplicaId(0), identity_key, bundle.clone(), [0; 32]),
            Box::new(MemoryStorage::default()),
            Box::new(MemoryKeyStore::new(create_key(2))),
            context.metrics.clone(),
            Default::default(),
        )
        .unwrap();
        let (sender, peer_inputs) = crossbeam_channel::unbounded();
        let replaced_key = create_key(3).get_public_key().clone();
        for (index, key) in [
            (5, replaced_key),
            (6, bundle.replicas[6].identity_key.clone()),
        ] {
            let error = codec::decode::<u8>(&[], 1).unwrap_err();
            let input = LedgerInput::MalformedFrame(ReplicaId(index), error);
            let permit = Quota::for_replica(key).acquire_permit(1, false, None).await;
            sender.send((input, Some(Arc::new(permit)))).unwrap();
        }
        let channels = LedgerChannels {
            inputs: [
                peer_inputs,
                crossbeam_channel::never(),
                crossbeam_channel::never(),
            ],
            events: crossbeam_channel::unbounded().0,
            bundle: watch::Sender::new(Arc::new(bundle)),
            operators: watch::Sender::default(),
            paused_authors: watch::Sender::default(),
        };
        let count_violations = |index: u8| {
            let labels = vec![
                ("replica", index.to_string()),
                ("kind", "invalid_message".into()),
            ];
            context.metrics.misbehaviour.get_or_create(&labels).get()
        };
        std::thread::scope(|scope| {
            let _stop_guard = context.stop.clone().drop_guard();
            scope.spawn(|| run_ledger(ledger, channels, &context).unwrap());
            wait_until("the ledger handles the last frame", || {
                count_violations(6) == 1
            });
        });
        assert_eq!(count_violations(5), 0);
    }
}

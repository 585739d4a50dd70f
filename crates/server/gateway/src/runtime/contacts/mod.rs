//! Keeps the contact reports in the state directory, and answers queries from there (`docs/exposure.md`).
//!
//! One thread does all writes, and holds no lock during them.

mod boot;
mod directory;
mod frame;
mod log;
mod sealer;
mod segment;
mod store;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use qlease_clock::read_monotonic_time;
use qlease_config::GatewayConfig;
use qlease_core::exposure::{ContactList, ContactScope, ExposureQuery};
use qlease_core::{ClusterId, Digest, MonotonicTime, SiteId};

use self::boot::{Boot, BootTimeEstimator};
use self::directory::ContactDirectory;
use self::store::ContactStore;
use super::Shared;
use crate::contact_query::ContactQuery;

/// The interval between writes.
const WRITE_INTERVAL: Duration = Duration::from_millis(100);
/// How long a stop waits for the last write, and a query after the first certificate for the load.
const WAIT_TIMEOUT: Duration = Duration::from_secs(2);
/// The thread counts as blocked after this long without progress.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);

/// What the thread tells other tasks after each step.
#[derive(Clone, Debug, Default)]
pub(super) struct StoreStatus {
    phase: StorePhase,
    /// The files, once queries may read them.
    files: Option<(ContactDirectory, Boot)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum StorePhase {
    #[default]
    Loading,
    Running,
    Stopped,
}

/// Starts the thread, which ends after [`ContactHistory::close`].
pub(super) fn spawn_store(
    shared: Arc<Shared>,
    config: &GatewayConfig,
    cluster: ClusterId,
    key_fingerprint: Digest,
) -> io::Result<()> {
    let prefix = format!("gateway.{cluster}.{}.", SiteId::from_name(&config.site));
    // Gateways without a key file, or with copies of one, differ in their addresses.
    let key_fingerprint = config.key_file.is_some().then_some(key_fingerprint);
    let owner = Digest::compute(
        "qlease/contact-file",
        &(key_fingerprint, config.listen_address.to_string()),
    );
    let history = shared.status_table.contact_history.clone();
    let directory = ContactDirectory::new(config.get_state_directory(), prefix, owner);
    let store = ContactStore::new(directory, history);
    std::thread::Builder::new()
        .name("contact-store".into())
        .spawn(move || run_store(&shared, store))
        .map(drop)
}

/// Reports a blocked disk. The thread sends its phase after each step. Runs until it is dropped.
pub(super) async fn report_stalls(shared: Arc<Shared>) -> io::Result<()> {
    let mut statuses = shared.contact_store_status.subscribe();
    loop {
        let progress = tokio::time::timeout(STALL_TIMEOUT, statuses.changed());
        if progress.await.is_err() {
            tracing::warn!("state_directory is blocked, so a restart can lose contact reports");
            shared.update_storage_failures(|failures| failures.contacts = true);
            statuses.changed().await.ok();
        }
    }
}

/// Delays a query until the stored reports are loaded, but only just after the first certificate.
pub(super) async fn wait_for_load(shared: &Shared) {
    let certificate_time = shared.catalog.read().first_certificate_time;
    if let Some(time) = certificate_time {
        let timeout = (time + WAIT_TIMEOUT).saturating_duration_since(read_monotonic_time());
        wait_for_phase(shared, StorePhase::Running, timeout).await;
    }
}

/// Answers `query`, which arrived at `now`, from memory and the files. It blocks.
pub(super) fn list_contacts(
    shared: &Shared,
    now: MonotonicTime,
    query: ExposureQuery,
) -> ContactList {
    let ExposureQuery::ListContacts(subject, period, scope) = query;
    let files = shared.contact_store_status.borrow().files.clone();
    let run_query = |needs_coverage| {
        let mut query = ContactQuery::new(now, subject.clone(), period);
        // Reports move from memory to the files, so this order misses none.
        query.add_history(&shared.status_table.contact_history);
        if let Some((directory, boot)) = &files {
            directory.answer_query(&mut query, *boot, needs_coverage);
        }
        query
    };
    if scope == ContactScope::OnlyIfSensed && !run_query(false).has_contact() {
        return ContactList::default();
    }
    let members = shared.catalog.read().site.list_robots();
    run_query(true).finish_list(members)
}

/// Stops the acknowledgement of reports, and waits until the acknowledged ones are written.
pub(super) async fn stop_store(shared: &Shared) {
    let history = shared.status_table.contact_history.clone();
    history.close();
    if !wait_for_phase(shared, StorePhase::Stopped, WAIT_TIMEOUT).await {
        tracing::warn!("storing the contact reports timed out");
    }
}

async fn wait_for_phase(shared: &Shared, expected: StorePhase, timeout: Duration) -> bool {
    let mut statuses = shared.contact_store_status.subscribe();
    let change = statuses.wait_for(|status| status.phase >= expected);
    tokio::time::timeout(timeout, change).await.is_ok()
}

fn run_store(shared: &Shared, mut store: ContactStore) {
    let mut estimator = BootTimeEstimator::default();
    let (boot_id, mut is_closed) = (Boot::read_id(), false);
    while !is_closed {
        std::thread::sleep(WRITE_INTERVAL);
        is_closed = store.history.is_closed();
        let (refresh, member_count) = {
            let catalog = shared.catalog.read();
            (catalog.get_last_refresh(), catalog.site.get_grant_count())
        };
        if let Some(refresh) = refresh {
            estimator.sample_clocks(refresh);
        }
        let Some(boot_time) = estimator.get_boot_time() else {
            shared
                .contact_store_status
                .send_replace(StoreStatus::default());
            continue;
        };
        let had_failed = store.has_failed;
        let boot = Boot {
            id: boot_id,
            time: boot_time,
        };
        match store.persist_reports(boot, member_count, is_closed) {
            Err(error) if !had_failed => tracing::warn!(
                %error,
                state_directory = %store.directory.path.display(),
                "cannot store contact reports, so a restart can lose them"
            ),
            Ok(()) if had_failed && !store.has_failed => {
                tracing::info!("contact reports are stored again");
            }
            _ => {}
        }
        shared.update_storage_failures(|failures| failures.contacts = store.has_failed);
        shared.contact_store_status.send_replace(StoreStatus {
            phase: StorePhase::Running,
            files: store.is_loaded.then(|| (store.directory.clone(), boot)),
        });
    }
    drop(store);
    shared
        .contact_store_status
        .send_modify(|status| status.phase = StorePhase::Stopped);
}

//! Invalid leases and grants made from valid ones.

use std::time::Duration;

use qlease_core::{Certificate, Grant, Lease};

/// Returns leases made from the genuine parts of `older` and `newest`. None of them is valid.
pub(super) fn recombine_leases(older: &Lease, newest: &Lease) -> Vec<Lease> {
    let mut leases = Vec::new();
    let mut add_lease = |alter: &dyn Fn(&mut Certificate)| {
        let mut lease = older.clone();
        alter(&mut lease.certificate);
        leases.push(lease);
    };
    add_lease(&|certificate| certificate.entries.truncate(certificate.entries.len() - 1));
    add_lease(&|certificate| certificate.entries[1] = certificate.entries[0].clone());
    add_lease(&|certificate| {
        certificate.entries[1].attestation.signature =
            certificate.entries[0].attestation.signature.clone()
    });
    add_lease(&|certificate| {
        for entry in &mut certificate.entries {
            match &mut entry.extension {
                Some(extension) => extension.index += 1,
                None => entry.attestation.expiry += Duration::from_millis(50),
            }
        }
    });
    if older.certificate.header != newest.certificate.header {
        let newer_entries = &newest.certificate.entries;
        add_lease(&|certificate| certificate.entries.clone_from(newer_entries));
        add_lease(&|certificate| certificate.entries[0] = newer_entries[0].clone());
        if let Some(extension) = newer_entries[0].extension {
            add_lease(&|certificate| certificate.entries[0].extension = Some(extension));
        }
    }
    if older.certificate.header.grant_root != newest.certificate.header.grant_root {
        add_lease(&|certificate| certificate.clone_from(&newest.certificate));
    }
    leases
}

/// Puts the ID of `own_grant`, its key hash, both or neither into `stolen_grant`.
pub(super) fn rewrite_holder(stolen_grant: &mut Grant, own_grant: &Grant) {
    if rand::random() {
        stolen_grant.robot = own_grant.robot.clone();
    }
    if rand::random() {
        stolen_grant.key_hash = own_grant.key_hash;
    }
}

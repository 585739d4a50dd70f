//! Fuzz targets. `tests/properties.rs` runs each on seeded mutations of its samples, and `testing/fuzz/libfuzzer/run`
//! runs each under libFuzzer.

mod agent;
mod archive;
mod console;
#[allow(dead_code, reason = "the gateway uses the rest")]
#[path = "../../../crates/server/gateway/src/contact_history.rs"]
mod contact_history;
#[allow(dead_code, reason = "the gateway uses the rest")]
#[path = "../../../crates/server/gateway/src/contact_query.rs"]
mod contact_query;
#[allow(dead_code, reason = "the gateway uses the rest")]
mod contacts;
mod cores;
mod holder;
mod join;
mod ledger;
#[allow(
    dead_code,
    unreachable_pub,
    reason = "the replica uses and exports the rest"
)]
#[path = "../../../crates/server/replica/src/link.rs"]
mod link;
mod proposal;
#[allow(dead_code, unreachable_pub, reason = "the proxy uses the rest")]
mod proxy;
mod registry;
mod segment;
mod site_map;
mod text;
mod transfer;
mod vehicle;
mod vote_log;
mod wire;

use qlease_dst::Node;
use qlease_replica::{compact_block, message, storage};

/// A property of arbitrary bytes.
pub struct Target {
    /// The name that `testing/fuzz/libfuzzer/run` takes.
    pub name: &'static str,
    /// Panics if the input breaks the property. Returns whether the input was well formed.
    pub check_input: fn(&[u8]) -> bool,
    /// Creates well-formed inputs from which mutation starts.
    pub create_samples: fn() -> Vec<Vec<u8>>,
}

/// Every target.
pub const TARGETS: [Target; 21] = [
    Target {
        name: "datagrams",
        check_input: wire::check_datagram,
        create_samples: wire::create_datagram_samples,
    },
    Target {
        name: "frames",
        check_input: wire::check_frame,
        create_samples: wire::create_frame_samples,
    },
    Target {
        name: "join",
        check_input: join::check_input,
        create_samples: join::create_samples,
    },
    Target {
        name: "proposal",
        check_input: proposal::check_proposal,
        create_samples: proposal::create_samples,
    },
    Target {
        name: "text",
        check_input: text::check_text,
        create_samples: text::create_samples,
    },
    Target {
        name: "vehicle",
        check_input: vehicle::check_message,
        create_samples: vehicle::create_samples,
    },
    Target {
        name: "proxy",
        check_input: proxy::check_input,
        create_samples: proxy::create_samples,
    },
    Target {
        name: "agent",
        check_input: agent::check_lines,
        create_samples: agent::create_samples,
    },
    Target {
        name: "holder",
        check_input: holder::check_evidence,
        create_samples: holder::create_samples,
    },
    Target {
        name: "site-map",
        check_input: site_map::check_input,
        create_samples: site_map::create_samples,
    },
    Target {
        name: "contacts",
        check_input: contacts::check_file,
        create_samples: contacts::create_samples,
    },
    Target {
        name: "console",
        check_input: console::check_request,
        create_samples: console::create_samples,
    },
    Target {
        name: "segment",
        check_input: segment::check_file,
        create_samples: segment::create_samples,
    },
    Target {
        name: "vote-log",
        check_input: vote_log::check_file,
        create_samples: vote_log::create_samples,
    },
    Target {
        name: "archive",
        check_input: archive::check_archive,
        create_samples: archive::create_samples,
    },
    Target {
        name: "registry",
        check_input: registry::check_commands,
        create_samples: registry::create_samples,
    },
    Target {
        name: "replica",
        check_input: |input| cores::check_message(Node::Replica(0), input),
        create_samples: || cores::create_samples(Node::Replica(0)),
    },
    Target {
        name: "transfer",
        check_input: transfer::check_edits,
        create_samples: transfer::create_samples,
    },
    Target {
        name: "flow-control",
        check_input: ledger::flow_control::check_steps,
        create_samples: ledger::flow_control::create_samples,
    },
    Target {
        name: "gateway",
        check_input: |input| cores::check_message(Node::Gateway(0), input),
        create_samples: || cores::create_samples(Node::Gateway(0)),
    },
    Target {
        name: "robot",
        check_input: |input| cores::check_message(Node::Robot(0), input),
        create_samples: || cores::create_samples(Node::Robot(0)),
    },
];

/// Returns the target called `name`.
pub fn find_target(name: &str) -> Option<&'static Target> {
    TARGETS.iter().find(|target| target.name == name)
}

//! The libFuzzer entry point. `QLEASE_FUZZ_TARGET` names the target.

#![no_main]

use std::sync::LazyLock;

use qlease_fuzz::{Target, find_target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = std::env::var("QLEASE_FUZZ_TARGET").unwrap_or_default();
    find_target(&name).unwrap_or_else(|| panic!("QLEASE_FUZZ_TARGET {name:?} is not a target"))
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (TARGET.check_input)(input);
});

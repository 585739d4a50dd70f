//! The libFuzzer entry point. `QLEASE_FUZZ_TARGET` names the target. Without that variable, the
//! program writes each target's samples to `corpus/TARGET/` and exits.

#![no_main]

use std::sync::LazyLock;
use std::{env, fs, io, process};

use qlease_fuzz::{TARGETS, Target, find_target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let Ok(name) = env::var("QLEASE_FUZZ_TARGET") else {
        write_samples().expect("the directory `corpus` is writable");
        process::exit(0);
    };
    find_target(&name).unwrap_or_else(|| panic!("QLEASE_FUZZ_TARGET {name:?} is not a target"))
});

libfuzzer_sys::fuzz_target!(init: { LazyLock::force(&TARGET); }, |input: &[u8]| {
    (TARGET.check_input)(input);
});

fn write_samples() -> io::Result<()> {
    for target in TARGETS {
        fs::create_dir_all(format!("corpus/{}", target.name))?;
        for (index, sample) in (target.create_samples)().iter().enumerate() {
            fs::write(format!("corpus/{}/sample-{index}", target.name), sample)?;
        }
    }
    Ok(())
}

//! Writes each target's samples to `DIRECTORY/TARGET/`, as the initial corpus of libFuzzer.

use std::path::PathBuf;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let argument = env::args_os().nth(1);
    let corpus_directory =
        PathBuf::from(argument.ok_or(io::Error::other("usage: qlease-fuzz DIRECTORY"))?);
    for target in qlease_fuzz::TARGETS {
        let directory = corpus_directory.join(target.name);
        fs::create_dir_all(&directory)?;
        for (index, sample) in (target.create_samples)().iter().enumerate() {
            fs::write(directory.join(format!("sample-{index}")), sample)?;
        }
    }
    Ok(())
}

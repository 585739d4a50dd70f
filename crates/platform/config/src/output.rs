//! The files that a user names as a command's output.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};

use zeroize::Zeroizing;

use crate::file::{TOML_SIZE_MAX, get_parent_directory};
use crate::{ConfigError, FileAccess, write_file};

/// The start of an archive of any format.
const ARCHIVE_PREFIX: &[u8] = b"qlease-archive";

/// The limit of Linux on the symbolic links in one path.
const LINK_COUNT_MAX: usize = 40;

/// The length of the console's token, in hexadecimal digits.
const TOKEN_LENGTH: usize = 64;

/// What a command writes. Any output may replace a [`Self::Text`] or a file of its own kind.
#[derive(Clone, Copy, Debug)]
pub enum OutputKind {
    /// A list or a table.
    Text,
    /// A trust bundle.
    TrustBundle,
    /// A backup or an audit export.
    Archive,
    /// A binary format, such as that of a lease, with the predicate that recognizes it.
    Binary(fn(&[u8]) -> bool),
}

/// Writes `bytes` to the file that [`resolve_output_file`] returns.
pub fn write_output_file(path: &Path, bytes: &[u8], kind: OutputKind) -> Result<(), ConfigError> {
    write_file(&resolve_output_file(path, kind)?, bytes, FileAccess::Public)
}

/// Follows the symbolic links of `path`, and fails unless an output of `kind` may replace the target.
pub fn resolve_output_file(path: &Path, kind: OutputKind) -> Result<PathBuf, ConfigError> {
    follow_links(path)
        .and_then(|target| check_replaceable(&target, kind).map(|()| target))
        .map_err(|cause| ConfigError::new(path, cause))
}

/// Unlike `canonicalize`, accepts a target that does not exist yet.
fn follow_links(path: &Path) -> io::Result<PathBuf> {
    let mut path = path.to_owned();
    for _ in 0..=LINK_COUNT_MAX {
        if !path.is_symlink() {
            return Ok(path);
        }
        let directory = get_parent_directory(&path).canonicalize()?;
        // A link such as /dev/stdout leads to a file that the shell may have opened for appending.
        if directory.starts_with("/proc") {
            return Err(create_refusal("an open file descriptor"));
        }
        path = directory.join(fs::read_link(&path)?);
    }
    Err(io::Error::other(format!(
        "path has more than {LINK_COUNT_MAX} symbolic links"
    )))
}

fn check_replaceable(path: &Path, kind: OutputKind) -> io::Result<()> {
    match path.metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        Err(error) => return Err(error),
        Ok(metadata) if !metadata.is_file() => return Err(create_refusal("a directory or device")),
        Ok(_) => {}
    }
    let mut bytes = Zeroizing::new(Vec::new());
    File::open(path)?
        .take(TOML_SIZE_MAX)
        .read_to_end(&mut bytes)?;
    // No list or table of robots is a TOML table with a key.
    let table = toml::from_slice::<toml::Table>(&bytes).unwrap_or_default();
    let text = bytes.trim_ascii();
    let is_token = text.len() == TOKEN_LENGTH && text.iter().all(u8::is_ascii_hexdigit);
    let (is_own_kind, description) = if bytes.starts_with(ARCHIVE_PREFIX) {
        (
            matches!(kind, OutputKind::Archive),
            "a backup or an audit export",
        )
    } else if bytes.contains(&0) {
        (
            matches!(kind, OutputKind::Binary(is_format) if is_format(&bytes)),
            "binary data of another kind",
        )
    } else if table.contains_key("bundle") {
        (matches!(kind, OutputKind::TrustBundle), "a trust bundle")
    } else if is_token || !table.is_empty() {
        (false, "a key, a token or a configuration")
    } else {
        return Ok(());
    };
    if is_own_kind {
        Ok(())
    } else {
        Err(create_refusal(description))
    }
}

fn create_refusal(description: &str) -> io::Error {
    io::Error::new(
        ErrorKind::AlreadyExists,
        format!("output file is {description} and is not overwritten; name another file"),
    )
}

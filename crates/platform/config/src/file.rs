//! Bounded reads and atomic, durable writes.

use std::fs::{DirBuilder, File, Metadata, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::Once;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use zeroize::Zeroizing;

/// The largest TOML file in bytes. A trust bundle of 16 replicas takes about 130 kB.
pub const TOML_SIZE_MAX: u64 = 4 << 20;

/// The size of a test write and of a reserve file, which fits a trust bundle of seven replicas.
const RESERVE_SIZE: usize = 64 * 1024;

/// A file could not be read, parsed or written.
#[derive(Debug, thiserror::Error)]
#[error("{path}: {cause}")]
pub struct ConfigError {
    /// The file.
    pub path: PathBuf,
    /// The I/O error, or an error of kind `InvalidData` for invalid content.
    pub cause: io::Error,
}

impl ConfigError {
    /// Attributes `cause` to `path`.
    pub fn new(path: &Path, cause: io::Error) -> Self {
        Self {
            path: path.to_owned(),
            cause,
        }
    }

    /// Reports that the content of `path` is invalid.
    pub fn from_message(path: &Path, message: impl ToString) -> Self {
        Self::new(
            path,
            io::Error::new(io::ErrorKind::InvalidData, message.to_string()),
        )
    }
}

/// Who may read a file, whatever the umask is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileAccess {
    /// Mode 0644.
    Public = 0o644,
    /// Mode 0600.
    Private = 0o600,
}

/// The `format_version` key of a generated TOML file. Only the current version deserializes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct FormatVersion;

impl From<FormatVersion> for u8 {
    fn from(_: FormatVersion) -> Self {
        1
    }
}

impl TryFrom<u8> for FormatVersion {
    type Error = String;

    fn try_from(version: u8) -> Result<Self, String> {
        let expected = u8::from(Self);
        (version == expected)
            .then_some(Self)
            .ok_or_else(|| format!("unsupported format_version {version}, expected {expected}"))
    }
}

/// The configuration file of one program.
pub trait ConfigFile: DeserializeOwned {
    /// Returns the paths that are relative to the file's directory.
    fn get_paths_mut(&mut self) -> Vec<&mut PathBuf>;

    /// Checks the values, and returns a message that names the invalid key.
    fn validate(&self) -> Result<(), String>;

    /// Reads and validates the file at `path`, and resolves its relative paths.
    fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = read_toml(path)?;
        config
            .validate()
            .map_err(|message| ConfigError::from_message(path, message))?;
        for relative_path in config.get_paths_mut() {
            if relative_path.as_os_str().is_empty() {
                return Err(ConfigError::from_message(
                    path,
                    "a file or directory setting is empty",
                ));
            }
            *relative_path = get_parent_directory(path).join(&relative_path);
        }
        Ok(config)
    }
}

/// Reads a file of at most `size_max` bytes.
pub fn read_file(path: &Path, size_max: u64) -> Result<Vec<u8>, ConfigError> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| {
            file.take(size_max.saturating_add(1))
                .read_to_end(&mut bytes)
        })
        .map_err(|cause| ConfigError::new(path, cause))?;
    if bytes.len() as u64 > size_max {
        return Err(ConfigError::from_message(
            path,
            format!("file exceeds the limit of {size_max} bytes"),
        ));
    }
    Ok(bytes)
}

/// Reads a TOML file.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    let bytes = Zeroizing::new(read_file(path, TOML_SIZE_MAX)?);
    toml::from_slice(&bytes).map_err(|mut error| {
        // The default message quotes the line, which can hold a private key.
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = bytes
            .iter()
            .take(offset)
            .filter(|&&byte| byte == b'\n')
            .count()
            + 1;
        error.set_input(None);
        let message = error.to_string().trim_end().replace('\n', " ");
        ConfigError::from_message(path, format!("line {line_number}: {message}"))
    })
}

/// Creates `path` and its missing ancestors with `mode`, so that they survive a power loss.
pub fn create_directory(path: &Path, mode: u32) -> io::Result<()> {
    let is_missing = |ancestor: &&Path| !ancestor.as_os_str().is_empty() && !ancestor.exists();
    let new_directories = Vec::from_iter(path.ancestors().take_while(is_missing));
    DirBuilder::new().recursive(true).mode(mode).create(path)?;
    // Syncing a directory makes its entries durable, but not its own entry in its parent.
    new_directories
        .into_iter()
        .try_for_each(|directory| sync_directory(get_parent_directory(directory)))
}

/// Makes the entries of `directory` durable. Some network shares cannot sync a directory, and a
/// write-only one cannot be opened. The entries are in place all the same, so that is only a warning.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    use io::ErrorKind::{InvalidInput, PermissionDenied, Unsupported};
    static WARNING: Once = Once::new();
    match File::open(directory).and_then(|file| file.sync_all()) {
        Err(error) if matches!(error.kind(), InvalidInput | Unsupported | PermissionDenied) => {
            WARNING.call_once(|| {
                tracing::warn!(
                    directory = %directory.display(),
                    %error,
                    "cannot sync the directory, so a power failure may undo this write"
                );
            });
            Ok(())
        }
        result => result,
    }
}

/// Gives `file` the owner and group of `model`, and `mode`, as far as the process may. Only root can
/// change an owner, and some file systems have no modes, so `file` must start with at most `mode`.
pub(crate) fn set_access(file: &File, model: Option<&Metadata>, mode: u32) {
    // The mode is first, because it cannot be changed once the file has another owner.
    file.set_permissions(Permissions::from_mode(mode)).ok();
    if let Some(model) = model {
        fchown(file, None, Some(model.gid())).ok();
        fchown(file, Some(model.uid()), None).ok();
    }
}

/// Creates a temporary file in `directory`, with `mode` less the umask.
pub(crate) fn create_temporary_file(directory: &Path, mode: u32) -> io::Result<NamedTempFile> {
    tempfile::Builder::new()
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(directory)
}

/// Replaces `path` atomically and durably with a file that has `mode` and the owner of `model`.
pub(crate) fn replace_file(
    path: &Path,
    bytes: &[u8],
    model: Option<&Metadata>,
    mode: u32,
) -> io::Result<()> {
    let directory = get_parent_directory(path);
    let mut file = create_temporary_file(directory, mode)?;
    set_access(file.as_file(), model, mode);
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    file.persist(path)
        .map_err(|error| explain_mount_point(error.error))?;
    sync_directory(directory)
}

/// Names the cause and the remedy if `error` is that of a rename onto a mount point.
pub(crate) fn explain_mount_point(error: io::Error) -> io::Error {
    if error.kind() != io::ErrorKind::ResourceBusy {
        return error;
    }
    io::Error::new(
        error.kind(),
        "file is a mount point and cannot be replaced atomically; mount its directory instead",
    )
}

/// Creates or replaces `path` and its directories. A crash leaves the old content or the new.
pub fn write_file(path: &Path, bytes: &[u8], access: FileAccess) -> Result<(), ConfigError> {
    create_directory(get_parent_directory(path), 0o777)
        .and_then(|()| replace_file(path, bytes, None, access as u32))
        .or_else(|error| match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
                replace_from_reserve(path, bytes, access).or(Err(error))
            }
            _ => Err(error),
        })
        .map_err(|cause| ConfigError::new(path, cause))
}

/// Fails if `directory` is read-only or full. The test file has no name.
pub fn check_write_access(directory: &Path) -> Result<(), ConfigError> {
    tempfile::tempfile_in(directory)
        .and_then(|mut file| file.write_all(&vec![0; RESERVE_SIZE]))
        .map_err(|cause| ConfigError::new(directory, cause))
}

/// Allocates `PATH.reserve`, in whose blocks [`write_file`] can replace `path` on a full file system.
/// Only one process may write `path`.
pub fn reserve_space(path: &Path) -> Result<(), ConfigError> {
    let reserve_path = get_reserve_path(path);
    if reserve_path.is_file() {
        return Ok(());
    }
    write_file(&reserve_path, &vec![0; RESERVE_SIZE], FileAccess::Private)
}

fn get_reserve_path(path: &Path) -> PathBuf {
    path.with_added_extension("reserve")
}

/// Overwrites the reserve file in place, because a truncation would give its blocks to other writers.
fn replace_from_reserve(path: &Path, bytes: &[u8], access: FileAccess) -> io::Result<()> {
    let reserve_path = get_reserve_path(path);
    let mut file = File::options().write(true).open(&reserve_path)?;
    file.write_all(bytes)?;
    file.set_len(bytes.len() as u64)?;
    file.set_permissions(Permissions::from_mode(access as u32))?;
    file.sync_all()?;
    // The replaced file's blocks become the next reserve.
    let retired_path = path.with_added_extension("retired");
    std::fs::remove_file(&retired_path).ok();
    let link_result = std::fs::hard_link(path, &retired_path);
    std::fs::rename(&reserve_path, path)?;
    sync_directory(get_parent_directory(path))?;
    link_result
        .and_then(|()| std::fs::rename(retired_path, reserve_path))
        .ok();
    Ok(())
}

/// Writes `value` as TOML with [`write_file`].
pub fn write_toml(
    path: &Path,
    value: &impl Serialize,
    access: FileAccess,
) -> Result<(), ConfigError> {
    write_file(path, encode_toml(path, value)?.as_bytes(), access)
}

/// Encodes `value` for the file at `path`.
pub(crate) fn encode_toml(
    path: &Path,
    value: &impl Serialize,
) -> Result<Zeroizing<String>, ConfigError> {
    let text = toml::to_string_pretty(value);
    Ok(Zeroizing::new(
        text.map_err(|error| ConfigError::from_message(path, error))?,
    ))
}

/// Fails if `path` exists. Guards files that cannot be recreated, such as keys.
pub fn check_absent(path: &Path) -> Result<(), ConfigError> {
    if path.symlink_metadata().is_ok() {
        return Err(ConfigError::new(
            path,
            io::Error::new(
                io::ErrorKind::AlreadyExists,
                "file exists and is not overwritten",
            ),
        ));
    }
    Ok(())
}

pub(crate) fn get_parent_directory(path: &Path) -> &Path {
    path.parent()
        .filter(|parent| !parent.as_os_str().is_empty())
        .unwrap_or(Path::new("."))
}

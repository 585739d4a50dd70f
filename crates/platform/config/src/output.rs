//! The files that a user names as a command's output.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;
use zeroize::Zeroizing;

use crate::file::{
    TOML_SIZE_MAX, create_directory, create_temporary_file, explain_mount_point,
    get_parent_directory, set_access, sync_directory,
};
use crate::{ConfigError, FileAccess};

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

/// A command's output, which stays in a temporary file until [`Self::finish_file`].
///
/// It replaces its target atomically, and keeps that file's owner and mode. A mount point cannot be
/// replaced, nor can a file in a directory that the user cannot change. Such a file is overwritten
/// in place, unless a crash would then destroy a backup or a trust bundle.
#[derive(Debug)]
pub struct OutputFile {
    temporary_file: NamedTempFile,
    target: PathBuf,
    kind: OutputKind,
    /// Why `temporary_file` is not in the directory of `target`.
    directory_error: Option<io::Error>,
}

impl OutputFile {
    /// Starts the output to the file that [`resolve_output_file`] returns.
    pub fn create(path: &Path, kind: OutputKind) -> io::Result<Self> {
        let target = resolve_output_file(path, kind).map_err(|error| error.cause)?;
        let directory = get_parent_directory(&target);
        let existing = target.metadata().ok();
        let mode = match (&existing, kind) {
            (Some(metadata), _) => metadata.mode() & 0o777,
            (None, OutputKind::Archive) => FileAccess::Private as u32,
            (None, _) => FileAccess::Public as u32,
        };
        // A missing directory for a backup may be a share that is not mounted.
        if !matches!(kind, OutputKind::Archive) {
            create_directory(directory, 0o777)?;
        }
        let (temporary_file, directory_error) = match create_temporary_file(directory, mode) {
            Err(error) if existing.is_some() && is_irreplaceable(&error) => {
                (NamedTempFile::new()?, Some(error))
            }
            result => (result?, None),
        };
        if existing.is_some() && directory_error.is_none() {
            set_access(temporary_file.as_file(), existing.as_ref(), mode);
        }
        Ok(Self {
            temporary_file,
            target,
            kind,
            directory_error,
        })
    }

    /// Returns the file from which the output so far can be read.
    pub fn get_temporary_path(&self) -> &Path {
        self.temporary_file.path()
    }

    /// Makes the output the durable content of the target.
    pub fn finish_file(self) -> io::Result<()> {
        self.temporary_file.as_file().sync_all()?;
        let (error, mut source) = match self.directory_error {
            Some(error) => (error, self.temporary_file),
            None => match self.temporary_file.persist(&self.target) {
                Ok(_) => return sync_directory(get_parent_directory(&self.target)),
                Err(failure) => (failure.error, failure.file),
            },
        };
        let is_expendable = matches!(self.kind, OutputKind::Text | OutputKind::Binary(_))
            || self.target.metadata().is_ok_and(|file| file.len() == 0);
        if !(is_irreplaceable(&error) && is_expendable) {
            return Err(explain_mount_point(error));
        }
        let mut target = File::options()
            .write(true)
            .truncate(true)
            .open(&self.target)?;
        source.rewind()?;
        io::copy(&mut source, &mut target)?;
        target.sync_all()
    }
}

impl Write for OutputFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.temporary_file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.temporary_file.flush()
    }
}

impl Seek for OutputFile {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.temporary_file.seek(position)
    }
}

/// Returns whether `error` says that a directory entry cannot change, although its file may be writable.
fn is_irreplaceable(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::ResourceBusy | ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem
    )
}

/// Writes `bytes` as an [`OutputFile`].
pub fn write_output_file(path: &Path, bytes: &[u8], kind: OutputKind) -> Result<(), ConfigError> {
    OutputFile::create(path, kind)
        .and_then(|mut file| file.write_all(bytes).and_then(|()| file.finish_file()))
        .map_err(|cause| ConfigError::new(path, cause))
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

//! The directory interface beneath [`super::DiskStorage`].

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use qlease_config::file::create_directory;

use super::{StorageError, StorageFile};

/// A directory of files. Until [`Self::sync`] returns, a crash may undo a creation or a removal.
pub(super) trait Directory: Send + Sync {
    /// Returns the path for error messages.
    fn get_path(&self) -> &Path;
    /// Opens or creates the file `name`.
    fn open_file(&self, name: &str) -> io::Result<Box<dyn StorageFile>>;
    fn list_files(&self) -> io::Result<Vec<String>>;
    fn remove_file(&self, name: &str) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
}

/// A directory of the file system, locked against other processes.
pub(super) struct LockedDirectory<F> {
    path: PathBuf,
    handle: File,
    open_file: F,
}

impl<F> LockedDirectory<F> {
    /// Creates the directory at `path` if necessary. Its files are opened by `open_file`.
    pub(super) fn open(path: &Path, open_file: F) -> Result<Self, StorageError> {
        let attach_path = StorageError::with_path(path);
        create_directory(path, 0o700).map_err(&attach_path)?;
        Ok(Self {
            path: path.to_owned(),
            handle: lock_directory(path, File::try_lock)?,
            open_file,
        })
    }
}

impl<F: Fn(&Path) -> io::Result<Box<dyn StorageFile>> + Send + Sync> Directory
    for LockedDirectory<F>
{
    fn get_path(&self) -> &Path {
        &self.path
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn StorageFile>> {
        (self.open_file)(&self.path.join(name))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        list_file_names(&self.path)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }
}

pub(super) fn lock_directory(
    path: &Path,
    try_lock: fn(&File) -> Result<(), TryLockError>,
) -> Result<File, StorageError> {
    let handle = File::open(path).map_err(StorageError::with_path(path))?;
    match try_lock(&handle) {
        Ok(()) => Ok(handle),
        Err(TryLockError::WouldBlock) => Err(StorageError::Locked(path.to_owned())),
        Err(TryLockError::Error(cause)) => Err(StorageError::with_path(path)(cause)),
    }
}

pub(super) fn list_file_names(path: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(path)?
        .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
        .collect()
}

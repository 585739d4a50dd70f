//! A data directory whose changes stay in memory, so that recovery and migration leave it as it is.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use super::directory::{Directory, list_file_names, lock_directory};
use super::{StorageError, StorageFile};

/// The unit in which a write copies the file.
const PAGE_BYTES: u64 = 4096;

pub(super) struct ReadOnlyDirectory {
    path: PathBuf,
    /// A file is `None` until it is opened.
    files: Mutex<BTreeMap<String, Option<OverlayFile>>>,
    _lock: File,
}

#[derive(Clone, Debug, Default)]
struct OverlayFile {
    original: Option<Arc<File>>,
    overlay: Arc<Mutex<Overlay>>,
}

#[derive(Debug, Default)]
struct Overlay {
    length: u64,
    /// The length of the part of the original file that no truncation has removed.
    original_length: u64,
    pages: BTreeMap<u64, Vec<u8>>,
}

impl ReadOnlyDirectory {
    /// Fails while a replica uses the directory.
    pub(super) fn open(path: &Path) -> Result<Self, StorageError> {
        let lock = lock_directory(path, File::try_lock_shared)?;
        let names = list_file_names(path).map_err(StorageError::with_path(path))?;
        Ok(Self {
            path: path.to_owned(),
            files: Mutex::new(names.into_iter().map(|name| (name, None)).collect()),
            _lock: lock,
        })
    }
}

impl Directory for ReadOnlyDirectory {
    fn get_path(&self) -> &Path {
        &self.path
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn StorageFile>> {
        let mut files = lock_mutex(&self.files);
        let file = match files
            .entry(name.into())
            .or_insert_with(|| Some(OverlayFile::default()))
        {
            Some(file) => file,
            unopened => {
                let original = File::open(self.path.join(name))?;
                let length = original.get_length()?;
                let overlay = Overlay {
                    length,
                    original_length: length,
                    pages: BTreeMap::new(),
                };
                unopened.insert(OverlayFile {
                    original: Some(original.into()),
                    overlay: Arc::new(overlay.into()),
                })
            }
        };
        Ok(Box::new(file.clone()))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(lock_mutex(&self.files).keys().cloned().collect())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        lock_mutex(&self.files).remove(name);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

impl OverlayFile {
    fn read_original(&self, overlay: &Overlay, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let length = overlay
            .original_length
            .saturating_sub(offset)
            .min(buffer.len() as u64);
        let (stored, zeros) = buffer.split_at_mut(length as usize);
        zeros.fill(0);
        self.original
            .as_ref()
            .map_or(Ok(()), |file| file.read_bytes(offset, stored))
    }
}

impl StorageFile for OverlayFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(lock_mutex(&self.overlay).length)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let mut overlay = lock_mutex(&self.overlay);
        overlay.length = length;
        overlay.original_length = overlay.original_length.min(length);
        overlay.pages.retain(|offset, _| *offset < length);
        if let Some(page) = overlay.pages.get_mut(&(length - length % PAGE_BYTES)) {
            page[(length % PAGE_BYTES) as usize..].fill(0);
        }
        Ok(())
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let overlay = lock_mutex(&self.overlay);
        if offset.saturating_add(buffer.len() as u64) > overlay.length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        self.read_original(&overlay, offset, buffer)?;
        for (page_offset, page_range, range) in split_into_pages(offset, buffer.len()) {
            if let Some(page) = overlay.pages.get(&page_offset) {
                buffer[range].copy_from_slice(&page[page_range]);
            }
        }
        Ok(())
    }

    fn write_bytes(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let mut overlay = lock_mutex(&self.overlay);
        for (page_offset, page_range, range) in split_into_pages(offset, data.len()) {
            let mut page = overlay.pages.remove(&page_offset).unwrap_or_default();
            if page.is_empty() {
                page.resize(PAGE_BYTES as usize, 0);
                self.read_original(&overlay, page_offset, &mut page)?;
            }
            page[page_range].copy_from_slice(&data[range]);
            overlay.pages.insert(page_offset, page);
        }
        overlay.length = overlay.length.max(offset + data.len() as u64);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

/// Yields the offset of each page that an access touches, with the range in the page and in the data.
fn split_into_pages(
    offset: u64,
    length: usize,
) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let end = offset + length as u64;
    let page_offsets = (offset - offset % PAGE_BYTES..end).step_by(PAGE_BYTES as usize);
    page_offsets.map(move |page_offset| {
        let (first, last) = (offset.max(page_offset), end.min(page_offset + PAGE_BYTES));
        let create_range = |origin| (first - origin) as usize..(last - origin) as usize;
        (page_offset, create_range(page_offset), create_range(offset))
    })
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

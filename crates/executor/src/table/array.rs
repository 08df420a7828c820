//! Memory for data that is much larger than the CPU caches.

use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;

use bytemuck::Pod;
use memmap2::MmapMut;
pub use mergeledger_types::prefetch::{prefetch_lines, prefetch_value};

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// A mapping reserves this multiple of its content, so that growth rarely copies. Pages that are
/// never written take no memory.
const RESERVATION_FACTOR: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PageSize {
    /// For sparsely written data.
    Base,
    /// For random access, which would otherwise miss the TLB on every lookup.
    Huge,
}

/// A growable array: on the heap while it is small, and then in its own anonymous mapping.
pub struct LargeArray<T> {
    storage: Storage<T>,
    page_size: PageSize,
    /// The content of `storage`, which saves each access a branch and the checks of a cast.
    elements: NonNull<[T]>,
}

// SAFETY: `elements` points into `storage`, which the array owns, and is used like a borrow of it.
#[allow(unsafe_code)]
unsafe impl<T: Send> Send for LargeArray<T> {}
// SAFETY: as for `Send`.
#[allow(unsafe_code)]
unsafe impl<T: Sync> Sync for LargeArray<T> {}

enum Storage<T> {
    Heap(Vec<T>),
    /// The elements are the bytes `start..end`. All later bytes are zero.
    Mapped {
        mapping: MmapMut,
        start: usize,
        end: usize,
    },
}

impl<T: Pod> LargeArray<T> {
    pub fn new(page_size: PageSize) -> Self {
        Self { storage: Storage::Heap(Vec::new()), page_size, elements: NonNull::from(&mut [][..]) }
    }

    /// Truncates the array, or extends it with zeroed elements.
    pub fn resize_zeroed(&mut self, length: usize) {
        let byte_count = length * size_of::<T>();
        match &mut self.storage {
            Storage::Heap(elements) if byte_count < HUGE_PAGE_BYTES => {
                if length > elements.capacity() {
                    let capacity = length.max(elements.len() + elements.len() / 8);
                    elements.reserve_exact(capacity - elements.len());
                }
                elements.resize(length, T::zeroed());
            }
            Storage::Mapped { mapping, start, end } if *start + byte_count <= mapping.len() => {
                let new_end = *start + byte_count;
                if new_end < *end {
                    mapping[new_end..*end].fill(0);
                }
                *end = new_end;
            }
            _ => self.move_to_new_mapping(byte_count),
        }
        self.elements = NonNull::from(match &mut self.storage {
            Storage::Heap(elements) => &mut elements[..],
            Storage::Mapped { mapping, start, end } => {
                bytemuck::cast_slice_mut(&mut mapping[*start..*end])
            }
        });
    }

    #[cold]
    fn move_to_new_mapping(&mut self, byte_count: usize) {
        let mapping_bytes = byte_count * RESERVATION_FACTOR + HUGE_PAGE_BYTES;
        let mut mapping = MmapMut::map_anon(mapping_bytes)
            .unwrap_or_else(|error| panic!("cannot map {mapping_bytes} bytes: {error}"));
        #[cfg(target_os = "linux")]
        if self.page_size == PageSize::Huge {
            // A kernel without transparent huge pages refuses the advice, which only costs speed.
            let _ = mapping.advise(memmap2::Advice::HugePage);
        }
        let start = mapping.as_ptr().addr().wrapping_neg() % HUGE_PAGE_BYTES;
        let content: &[u8] = bytemuck::cast_slice(self);
        mapping[start..start + content.len()].copy_from_slice(content);
        self.storage = Storage::Mapped { mapping, start, end: start + byte_count };
    }

    /// Accepts any `index`.
    #[inline(always)]
    pub fn prefetch_element(&self, index: usize) {
        self.get(index).into_iter().for_each(prefetch_value);
    }

    /// Returns an upper bound on the resident memory.
    pub fn get_memory_bytes(&self) -> usize {
        match (&self.storage, self.page_size) {
            (Storage::Heap(elements), _) => elements.capacity() * size_of::<T>(),
            (Storage::Mapped { start, end, .. }, PageSize::Base) => end - start,
            (Storage::Mapped { start, end, .. }, PageSize::Huge) => {
                (end - start).next_multiple_of(HUGE_PAGE_BYTES)
            }
        }
    }
}

impl<T: Pod> Deref for LargeArray<T> {
    type Target = [T];

    #[inline(always)]
    #[allow(unsafe_code)]
    fn deref(&self) -> &[T] {
        // SAFETY: only `resize_zeroed` changes `storage`, and it then sets `elements`. A move of the
        // array moves neither a vector's buffer nor a mapping.
        unsafe { self.elements.as_ref() }
    }
}

impl<T: Pod> DerefMut for LargeArray<T> {
    #[inline(always)]
    #[allow(unsafe_code)]
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: as in `deref`, and `&mut self` makes the access exclusive.
        unsafe { self.elements.as_mut() }
    }
}

//! mimalloc, behind a few blocks of each size that every thread keeps for itself.
//!
//! mimalloc hands out a freed block again only after all the other free blocks of its page. A write
//! makes hundreds of short-lived blocks, so each was one that no processor cache held. Here the block
//! that was freed last is used first. See journal/rounds.md.

#![allow(unsafe_code, reason = "an allocator has no safe form")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use mimalloc::MiMalloc;

/// Every block of a class has this alignment, whoever asked for it.
const ALIGNMENT: usize = 16;
const LARGEST_KEPT: usize = 8 << 10;
const CLASSES: usize = class_of(LARGEST_KEPT).0 + 1;
/// A thread keeps at most this many blocks of each class, and so 1.6 MiB in all.
const KEPT_BLOCKS: usize = 31;

pub struct Allocator;

/// Free blocks of one class.
#[repr(C)]
struct Stack {
    len: Cell<usize>,
    blocks: [Cell<*mut u8>; KEPT_BLOCKS],
}

struct Stacks([Stack; CLASSES]);

thread_local! {
    static STACKS: Stacks = const {
        Stacks([const { Stack { len: Cell::new(0), blocks: [const { Cell::new(null_mut()) }; KEPT_BLOCKS] } }; CLASSES])
    };
}

/// The number of the class for `size`, and the size of its blocks. These are mimalloc's own classes,
/// four for each power of two, so rounding up wastes nothing more.
const fn class_of(size: usize) -> (usize, usize) {
    let shift = ((size - 1) | (4 * ALIGNMENT)).ilog2() - 2;
    let steps = (size - 1) >> shift;
    let doublings = (shift - ALIGNMENT.ilog2()) as usize;
    (4 * doublings + steps, (steps + 1) << shift)
}

/// `None` if such blocks are not kept.
#[inline]
fn kept_as(layout: Layout) -> Option<(usize, Layout)> {
    if layout.size() > LARGEST_KEPT || layout.align() > ALIGNMENT {
        return None;
    }
    let (class, size) = class_of(layout.size());
    Some((class, Layout::from_size_align(size, ALIGNMENT).ok()?))
}

impl Stack {
    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        let top = self.len.get().checked_sub(1)?;
        self.len.set(top);
        self.blocks.get(top).map(Cell::get)
    }

    /// Returns whether there was room.
    #[inline]
    fn push(&self, block: *mut u8) -> bool {
        let Some(slot) = self.blocks.get(self.len.get()) else {
            return false;
        };
        slot.set(block);
        self.len.update(|len| len + 1);
        true
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        let mut size = 0;
        for stack in &self.0 {
            size = class_of(size + 1).1;
            while let Some(block) = stack.pop() {
                // SAFETY: mimalloc gave out this block, with this layout.
                unsafe {
                    MiMalloc.dealloc(block, Layout::from_size_align_unchecked(size, ALIGNMENT))
                };
            }
        }
    }
}

// SAFETY: every block comes from mimalloc. One that may be kept is always asked for, and given back,
// with the layout of its class, which suits every layout in that class. A stack owns its blocks.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some((class, layout)) = kept_as(layout) else {
            return unsafe { MiMalloc.alloc(layout) };
        };
        match STACKS.try_with(|stacks| stacks.0[class].pop()) {
            Ok(Some(block)) => block,
            _ => unsafe { MiMalloc.alloc(layout) },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some((class, layout)) = kept_as(layout) else {
            return unsafe { MiMalloc.dealloc(block, layout) };
        };
        if STACKS.try_with(|stacks| stacks.0[class].push(block)) != Ok(true) {
            unsafe { MiMalloc.dealloc(block, layout) }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(kept_as(layout).map_or(layout, |(_, rounded)| rounded)) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let wanted = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        match (kept_as(layout), kept_as(wanted)) {
            (None, None) => unsafe { MiMalloc.realloc(block, layout, size) },
            (old, new) if old == new => block,
            _ => unsafe {
                let moved = self.alloc(wanted);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_size_has_the_smallest_class_that_holds_it() {
        let mut current = (0, ALIGNMENT);
        for size in 1..=LARGEST_KEPT {
            let (class, rounded) = class_of(size);
            if size > current.1 {
                current = (current.0 + 1, rounded);
            }
            assert_eq!((class, rounded), current);
            assert!(rounded >= size && rounded.is_multiple_of(ALIGNMENT));
        }
        assert_eq!(current, (CLASSES - 1, LARGEST_KEPT));
    }

    /// The test program allocates through [`Allocator`] too.
    #[test]
    fn blocks_keep_their_contents_as_they_grow_shrink_and_change_threads() {
        let mut blocks = Vec::from_iter((0..200).map(|mark: u8| vec![mark; 1]));
        for round in 1..40 {
            let resize = move || {
                for (mark, block) in blocks.iter_mut().enumerate() {
                    let size = (mark * round).pow(2) % (3 * LARGEST_KEPT / round) + 1;
                    block.resize(size, mark as u8);
                    block.shrink_to_fit();
                    assert!(vec![0_u8; size].iter().all(|byte| *byte == 0));
                }
                blocks
            };
            blocks = std::thread::spawn(resize).join().unwrap();
        }
        for (mark, block) in blocks.iter().enumerate() {
            assert!(block.iter().all(|byte| *byte == mark as u8));
        }
    }
}

//! The two devices through which a hypervisor reports a restore, as Linux shows them.
//!
//! The host changes both before the guest runs again, so the first read after a restore sees it. The
//! kernel's own notice comes later, and is of no use here.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use memmap2::{MmapOptions, MmapRaw};

pub const VMCLOCK: &str = "dev/vmclock0";
pub const GENERATION_ID: &str = "sys/firmware/qemu_fw_cfg/by_name/etc/vmgenid_guid/raw";

/// The page that Linux's `vmclock-abi.h` describes. Its numbers are little-endian.
pub struct VmClock {
    page: MmapRaw,
    pub has_counter: bool,
}

impl VmClock {
    const MAGIC: u32 = 0x4b4c_4356;
    const VERSION: u16 = 1;
    const HAS_GENERATION_COUNTER: u64 = 1 << 8;

    // Offsets of 64-bit words. The first holds `magic` and then `size`, and the second begins with `version`.
    const MAGIC_AT: usize = 0;
    const VERSION_AT: usize = 8;
    const DISRUPTION_MARKER_AT: usize = 16;
    const FLAGS_AT: usize = 24;
    const GENERATION_COUNTER_AT: usize = 104;
    const BYTES: usize = Self::GENERATION_COUNTER_AT + 8;

    pub fn open(root: &Path) -> io::Result<Self> {
        let file = File::open(root.join(VMCLOCK))?;
        // A stand-in that is a plain file must be long enough, or the first read would be a bus error.
        if file.metadata().is_ok_and(|it| it.is_file() && it.len() < Self::BYTES as u64) {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let page = MmapOptions::new().len(Self::BYTES).map_raw_read_only(&file)?;
        let mut it = Self { page, has_counter: false };
        it.has_counter = it.offers_counter();
        it.read().map(|_| it)
    }

    /// One word is read in one load, so the page's sequence lock is not needed.
    #[inline]
    pub fn read(&self) -> io::Result<u64> {
        if self.word(Self::MAGIC_AT) as u32 != Self::MAGIC
            || self.word(Self::VERSION_AT) as u16 != Self::VERSION
        {
            return Err(io::Error::other("it is not a VMClock page of version 1"));
        }
        match self.has_counter {
            true if self.offers_counter() => Ok(self.word(Self::GENERATION_COUNTER_AT)),
            true => Err(io::Error::other("the host has withdrawn its generation counter")),
            // Inverted, so that the next process cannot take a new host's counter for the old one's marker.
            false => Ok(!self.disruption_marker()),
        }
    }

    /// It changes whenever the host has disturbed the counter, as by a live migration.
    #[inline]
    pub fn disruption_marker(&self) -> u64 {
        self.word(Self::DISRUPTION_MARKER_AT)
    }

    #[inline]
    fn offers_counter(&self) -> bool {
        self.word(Self::FLAGS_AT) & Self::HAS_GENERATION_COUNTER != 0
    }

    #[inline]
    fn word(&self, offset: usize) -> u64 {
        // SAFETY: every offset is a multiple of 8 within the mapping, which starts a page and lives as
        // long as `self`. A relaxed load of a machine word is allowed on memory that is read-only.
        u64::from_le(unsafe { &*self.page.as_ptr().add(offset).cast::<AtomicU64>() }.load(Relaxed))
    }
}

/// The firmware file in which QEMU keeps the VM generation ID. Each read asks QEMU anew.
pub struct GenerationId(File);

impl GenerationId {
    /// `VMGENID_GUID_OFFSET` in QEMU's `vmgenid.h`.
    const OFFSET: u64 = 40;

    pub fn open(root: &Path) -> io::Result<Self> {
        let it = Self(File::open(root.join(GENERATION_ID))?);
        it.read().map(|_| it)
    }

    pub fn read(&self) -> io::Result<[u8; 16]> {
        let mut id = [0; 16];
        self.0.read_exact_at(&mut id, Self::OFFSET)?;
        // It is what QEMU gives for a file that it does not have.
        if id == [0; 16] { Err(io::Error::other("it is all zeros")) } else { Ok(id) }
    }
}

/// Only an x86 processor says whether it runs under a hypervisor, so no other is taken for bare metal. QEMU
/// can be told to hide that flag, but still lists its firmware device.
pub fn is_bare_metal(root: &Path) -> bool {
    let processors = std::fs::read_to_string(root.join("proc/cpuinfo")).unwrap_or_default();
    let flags = processors.lines().find(|line| line.starts_with("flags"));
    flags.is_some_and(|flags| flags.split_whitespace().all(|flag| flag != "hypervisor"))
        && !root.join("sys/bus/acpi/devices/QEMU0002:00").exists()
}

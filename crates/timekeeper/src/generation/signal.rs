//! Which of the host's signals a machine has, and whether they are enough for it to start.

use std::io;
use std::path::Path;

use meridian_clock::protection::Protection;
use meridian_cluster::Restores;
use meridian_time::Generation;

use super::devices::{GENERATION_ID, GenerationId, VMCLOCK, VmClock, is_bare_metal};

/// Why a process will not start: nothing would keep a restore of its machine from losing transfers.
#[derive(Debug, thiserror::Error)]
pub enum Unprotected {
    #[error(
        "refusing to start: this may be a virtual machine, and it cannot read /{VMCLOCK} ({vmclock}). \
         If its memory were put back from a snapshot or cloned, it could not tell, and confirmed \
         transfers could be lost. State what is true under [settings] in the cluster file:\n  \
         restores = \"never\"      its memory is never put back, as on ordinary EC2, Azure and \
         Compute Engine machines\n  \
         restores = \"signalled\"  its host gives it a new VM generation ID at each restore, as \
         Proxmox does, and libvirt with <genid/>. QEMU's plain `loadvm` does not\n\
         `meridian init --restores` writes that line for a new cluster, and `meridian migrate` for one \
         that is all on this host. docs/deploy.md has more"
    )]
    Unstated { vmclock: io::Error },
    #[error(
        "refusing to start: the cluster file has `restores = \"signalled\"`, but this machine can read \
         neither /{VMCLOCK} ({vmclock}) nor its generation ID in /{GENERATION_ID} ({id}). Give it a \
         generation ID device, load the module qemu_fw_cfg, and let this user read that file, as the \
         units in deploy/ do"
    )]
    Unreadable { vmclock: io::Error, id: io::Error },
}

/// Every signal that can be read is watched, whatever the cluster file states.
pub struct Signal {
    vmclock: Option<VmClock>,
    id: Option<GenerationId>,
    pub protection: Protection,
}

impl Signal {
    /// `root` is `/`, except in tests.
    pub fn open(root: &Path, restores: Option<Restores>) -> Result<Self, Unprotected> {
        let (vmclock, id) = (VmClock::open(root), GenerationId::open(root));
        let vmclock = match vmclock {
            Ok(it) => {
                let protection =
                    if it.has_counter { Protection::VmClock } else { Protection::VmClockMarker };
                return Ok(Self { vmclock: Some(it), id: id.ok(), protection });
            }
            Err(error) => error,
        };
        let (id, protection) = match (id, restores) {
            (Err(_), _) if is_bare_metal(root) => (None, Protection::BareMetal),
            (id, Some(Restores::Never)) => (id.ok(), Protection::Never),
            (Ok(id), Some(Restores::Signalled)) => (Some(id), Protection::GenerationId),
            (Err(id), Some(Restores::Signalled)) => {
                return Err(Unprotected::Unreadable { vmclock, id });
            }
            (_, None) => return Err(Unprotected::Unstated { vmclock }),
        };
        Ok(Self { vmclock: None, id, protection })
    }

    /// None without VMClock.
    pub fn disruption_marker(&self) -> Option<u64> {
        self.vmclock.as_ref().map(VmClock::disruption_marker)
    }

    #[inline]
    pub fn read(&self, simulated: u64) -> io::Result<Generation> {
        Ok(Generation {
            vmclock: self.vmclock.as_ref().map(VmClock::read).transpose()?,
            id: self.id.as_ref().map(GenerationId::read).transpose()?,
            simulated,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::unix::fs::FileExt;

    use super::*;

    const SETTINGS: [Option<Restores>; 3] =
        [None, Some(Restores::Never), Some(Restores::Signalled)];

    /// A folder that stands in for `/`.
    struct Machine(tempfile::TempDir);

    impl Machine {
        fn with_flags(flags: &str) -> Self {
            let it = Self(tempfile::tempdir().unwrap());
            it.write("proc/cpuinfo", 0, format!("processor\t: 0\n{flags}\n").as_bytes());
            it
        }

        fn guest() -> Self {
            Self::with_flags("flags\t\t: fpu hypervisor lahf_lm")
        }

        fn with_vmclock(self, flags: u64) -> Self {
            self.write(VMCLOCK, 0, &[0; 4096]);
            self.write(VMCLOCK, 0, b"VCLK\0\x10\0\0\x01\0");
            self.write(VMCLOCK, 24, &flags.to_le_bytes());
            self
        }

        fn with_id(self) -> Self {
            self.write(GENERATION_ID, 40, &[7; 16]);
            self
        }

        fn write(&self, name: &str, offset: u64, bytes: &[u8]) {
            let path = self.0.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            let file = File::options().write(true).create(true).truncate(false).open(path);
            file.unwrap().write_all_at(bytes, offset).unwrap();
        }

        fn protections(&self) -> [&'static str; 3] {
            SETTINGS.map(|restores| match Signal::open(self.0.path(), restores) {
                Ok(signal) => signal.protection.name(),
                Err(Unprotected::Unstated { .. }) => "refused: unstated",
                Err(Unprotected::Unreadable { .. }) => "refused: unreadable",
            })
        }

        /// Whether a running process notices that write.
        fn notices(&self, name: &str, offset: u64, bytes: &[u8]) -> bool {
            let signal = Signal::open(self.0.path(), Some(Restores::Never)).unwrap();
            let before = signal.read(0).unwrap();
            self.write(name, offset, bytes);
            signal.read(0).ok() != Some(before)
        }
    }

    #[test]
    fn a_guest_without_vmclock_starts_only_on_a_statement_that_it_can_act_on() {
        let silent = ["refused: unstated", "never", "refused: unreadable"];
        assert_eq!(Machine::guest().protections(), silent);
        assert_eq!(
            Machine::guest().with_id().protections(),
            ["refused: unstated", "never", "generation-id"]
        );
        assert_eq!(Machine::with_flags("Features\t: fp asimd").protections(), silent);
        let hidden = Machine::with_flags("flags\t\t: fpu");
        hidden.write("sys/bus/acpi/devices/QEMU0002:00", 0, b"");
        assert_eq!(hidden.protections(), silent);
    }

    #[test]
    fn vmclock_and_bare_metal_need_no_statement() {
        assert_eq!(Machine::guest().with_vmclock(1 << 8).protections(), ["vmclock"; 3]);
        assert_eq!(Machine::guest().with_vmclock(0).protections(), ["vmclock-marker"; 3]);
        assert_eq!(Machine::with_flags("flags\t\t: fpu").protections(), ["bare-metal"; 3]);
    }

    #[test]
    fn a_device_with_other_contents_is_no_signal() {
        for (name, bytes) in
            [(VMCLOCK, 0), (VMCLOCK, 4096), (GENERATION_ID, 50), (GENERATION_ID, 56)]
        {
            let machine = Machine::guest();
            machine.write(name, 0, &vec![0; bytes]);
            assert_eq!(machine.protections()[2], "refused: unreadable", "{name}, {bytes} bytes");
        }
    }

    #[test]
    fn the_disruption_marker_counts_only_where_there_is_no_generation_counter() {
        let (marker, counter) = (16, 104);
        assert!(Machine::guest().with_vmclock(0).notices(VMCLOCK, marker, &[1]));
        assert!(!Machine::guest().with_vmclock(0).notices(VMCLOCK, counter, &[1]));
        assert!(!Machine::guest().with_vmclock(1 << 8).notices(VMCLOCK, marker, &[1]));
        assert!(Machine::guest().with_vmclock(1 << 8).notices(VMCLOCK, counter, &[1]));
    }

    #[test]
    fn a_new_generation_id_is_noticed_beside_vmclock_and_in_spite_of_never() {
        assert!(Machine::guest().with_id().notices(GENERATION_ID, 55, &[8]));
        assert!(Machine::guest().with_vmclock(0).with_id().notices(GENERATION_ID, 40, &[8]));
        assert!(!Machine::guest().with_id().notices(GENERATION_ID, 56, &[8]));
    }

    #[test]
    fn a_signal_that_stops_being_readable_counts_as_changed() {
        assert!(Machine::guest().with_vmclock(0).notices(VMCLOCK, 0, &[0; 4]));
        assert!(Machine::guest().with_vmclock(1 << 8).notices(VMCLOCK, 24, &[0; 8]));
        assert!(Machine::guest().with_id().notices(GENERATION_ID, 40, &[0; 16]));
    }
}

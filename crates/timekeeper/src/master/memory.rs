//! Where a master keeps what the nodes tell it. It tells the time without.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::Sender;

use meridian_clock::master::Master;
use meridian_clock::reminders;

use super::MasterFiles;
use crate::{epoch_file, shared_memory};

pub(super) struct Memory {
    counts: Option<File>,
    epoch: Option<Sender<reminders::Record>>,
}

impl Memory {
    pub fn recall(master: &mut Master, files: &MasterFiles) -> Self {
        let mut records = Vec::new();
        let epoch = epoch_file::open(&files.epoch, &mut records).inspect_err(|error| {
            let path = files.epoch.display();
            tracing::warn!(%error, "cannot keep the newest epoch in {path}, so a reboot forgets it");
        });
        let counts = shared_memory::open(&files.counts).and_then(|file| {
            (&file).take(reminders::MEMORY_BYTES as u64).read_to_end(&mut records)?;
            Ok(file)
        });
        if let Err(error) = &counts {
            tracing::warn!(%error, "cannot keep the nodes' counts, so a restart forgets them");
        }
        master.recall(&records);
        Self { counts: counts.ok(), epoch: epoch.ok() }
    }

    pub fn save(&self, master: &mut Master) {
        if let Some((file, (place, bytes))) = self.counts.as_ref().zip(master.take_record()) {
            // Only the first write to a page needs room, so a failure leaves no older record behind.
            let _ = file.write_all_at(&bytes, place as u64);
        }
        if let Some((writer, record)) = self.epoch.as_ref().zip(master.take_disk_record()) {
            writer.send(record).expect("the writer ends only with its sender");
        }
    }
}

#[test]
fn a_master_takes_the_counts_over_from_its_last_process() {
    use meridian_time::Reminder;

    let folder = tempfile::tempdir().unwrap();
    let ask_a_new_process = |boot: &str, id, count| {
        let [ceiling, counts, epoch] = ["ceiling", boot, "epoch"].map(|it| folder.path().join(it));
        let listen = ([127, 0, 0, 1], 0).into();
        let options = crate::MasterOptions {
            masters: vec![(0, crate::TimeSource::at("master", listen, None))],
            me: 0,
            liars: 0,
            upstream: crate::Upstream::Nothing,
            floor: meridian_time::Timestamp::ZERO,
            trusts_disks: false,
            revoked_askers: Vec::new(),
        };
        let files = MasterFiles { ceiling, counts, epoch };
        let master =
            crate::MasterServer::start(listen, Default::default(), &files, options).unwrap();
        let (question, mut bytes) = (Reminder { id, count, round: 1 }, [0; 128]);
        let asker = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        asker.send_to(&reminders::encode_question(question, None), master.address()).unwrap();
        let length = asker.recv(&mut bytes).unwrap();
        reminders::decode_answer(&bytes[..length], None).unwrap().count
    };
    assert_eq!(ask_a_new_process("kept", u64::MAX, 5), 5);
    assert_eq!(ask_a_new_process("kept", u64::MAX, 9), 9);
    assert_eq!(ask_a_new_process("kept", u64::MAX, 7), 9);
    assert_eq!(ask_a_new_process("another", u64::MAX, 7), 7);

    for subject in [Reminder::EPOCH, Reminder::WRITE_OFF, Reminder::WHOLE_AT.start + 600] {
        let (id, on_disk) = (Reminder::id("ours", subject), folder.path().join("epoch"));
        let before = std::fs::read(&on_disk).unwrap();
        assert_eq!(ask_a_new_process("kept", id, 9), 9);
        while std::fs::read(&on_disk).unwrap() == before {
            std::thread::yield_now();
        }
        assert_eq!(ask_a_new_process(&format!("after {subject}"), id, 7), 9, "a reboot forgot it");
    }
}

//! Keeps the node's [`Mark`] in a file of shared memory, which is on no disk and ends with the boot.
//! Without it the node works as ever, and each start is taken for one from an old disk.
//!
//! It also joins the other evidence of an old disk: what the masters remember, and the record of a restore.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use arc_swap::ArcSwap;
use meridian_cluster::ClusterFile;
use meridian_engine::{ProvedPast, RollbackEvidence};
use meridian_model::NodeId;
use meridian_store::{Epochs, Mark, Remembered, Rememberers, Store, Unproved};
use meridian_time::{Generation, Monotonic, Reminder};
use meridian_timekeeper::{Reminding, random, shared_memory::open};
use parking_lot::Mutex;

/// A file that changed so long after its record was made has been put back by someone else.
const WRITE_DELAY_MAX: Duration = Duration::from_millis(100);
/// A record is padded to this, so that a shorter one leaves nothing of the last.
const BODY_BYTES: usize = 252;
const ABANDONED_AFTER: Duration = Duration::from_secs(24 * 3_600);

pub struct MarkFile {
    /// Locked for as long as the process lives, so that a mark serves one process at a time.
    file: Option<File>,
    mark: Mutex<Mark>,
    remembered: Mutex<Remembered>,
    /// A turn reads it, and so takes no lock.
    rollback_evidence: ArcSwap<RollbackEvidence>,
    /// The proof that this start goes by.
    pub past: ProvedPast,
    store: Store,
}

impl MarkFile {
    /// Takes over the last process's mark, and keeps its id unless `store` may have lost something.
    /// `on_disk` is the saved proof of what is past.
    pub fn take(
        (cluster, me): (&ClusterFile, NodeId),
        is_ignored: bool,
        generation: Generation,
        store: &Store,
        on_disk: ProvedPast,
    ) -> anyhow::Result<Arc<Self>> {
        let path = &cluster.mark_path(me);
        remove_abandoned(path.parent().expect("it is a file"), &cluster.id);
        let complain = |error: &io::Error| {
            tracing::warn!(path = %path.display(), %error, "cannot keep a mark, so a restart must hear every peer");
        };
        let file = open(path).inspect_err(complain).ok();
        let (found, is_untouched) = file.as_ref().and_then(read).unzip();
        let restore = store.restore_record();
        // A mark that may prove nothing still shows a restore.
        let judged =
            Mark::judge(found, generation, restore.stands(), |it| store.log_had_reached(it));
        let is_believed = is_untouched == Some(true) && !is_ignored;
        let mark = match judged.and_then(|it| is_believed.then_some(it).ok_or(Unproved::NoMark)) {
            Ok(mark) => {
                tracing::info!(
                    "the disk is proved to have lost nothing since the last process, so the replicas \
                     that had caught up then need only a majority to rejoin"
                );
                mark
            }
            Err(why) => {
                tracing::info!(%why, "the disk may be an old one, so the replicas recover");
                if why == Unproved::Restored {
                    restore.write().context("cannot record that this machine was restored")?;
                } else if why == Unproved::ShortLog {
                    restore.write_incomplete().context("cannot record that the log is short")?;
                }
                Mark::new(random() as u32, generation, store.log_position())
            }
        };
        let (past, masters) = (mark.past_or(on_disk), rememberers(cluster, me));
        let remembered =
            Remembered::new((&cluster.id, me), epochs(cluster), past, masters, random());
        let taken = Self {
            file,
            mark: mark.into(),
            rollback_evidence: ArcSwap::from_pointee(restore.evidence_beside(&remembered)),
            remembered: remembered.into(),
            past,
            store: store.clone(),
        };
        taken.save(&mut taken.mark.lock());
        Ok(taken.into())
    }

    /// Takes the masters and the epoch from a new cluster file.
    pub fn follow(&self, cluster: &ClusterFile, me: NodeId) {
        self.remember(|it| {
            it.follow(epochs(cluster), rememberers(cluster, me));
        });
    }

    pub fn is_kept(&self) -> bool {
        self.file.is_some()
    }

    /// For the lanes' [`Config`](meridian_engine::Config).
    pub fn id(&self) -> u32 {
        self.mark.lock().id
    }

    #[inline]
    pub fn rollback_evidence(&self) -> RollbackEvidence {
        **self.rollback_evidence.load()
    }

    /// Whether all the replicas have rejoined since this start.
    pub fn has_caught_up(&self) -> bool {
        self.remembered.lock().has_caught_up()
    }

    /// Must come between a sync and any lane's hearing of it.
    pub fn advance(&self) {
        let mark = &mut *self.mark.lock();
        if mark.log != self.store.log_position() {
            self.save(mark);
        }
    }

    /// For each proof that has been saved. It may wait for the disk.
    pub fn keep_past(&self, saved: ProvedPast) {
        let mut mark = self.mark.lock();
        mark.past = mark.past.followed_by(saved);
        self.save(&mut mark);
        drop(mark);
        self.remember(|it| it.note_saved(saved));
        let restore = self.store.restore_record();
        if (restore.stands() || restore.may_lack_writes()) && self.has_caught_up() {
            match restore.clear() {
                Ok(()) => tracing::info!("the replicas have caught up since the restore"),
                Err(error) => tracing::warn!(%error, "cannot clear the record of a restore"),
            }
            self.remember(|_| ());
        }
    }

    fn save(&self, mark: &mut Mark) {
        mark.log = self.store.log_position();
        if let Some(file) = &self.file {
            // `open` has given it its page, so this cannot run out of room.
            file.write_all_at(&record(mark), 0)
                .expect("P1: a mark that fell behind would be a false proof");
        }
        self.store.keep_log_from(mark.log);
    }

    fn remember<T>(&self, change: impl FnOnce(&mut Remembered) -> T) -> T {
        let remembered = &mut *self.remembered.lock();
        let result = change(remembered);
        let rollback_evidence = self.store.restore_record().evidence_beside(remembered);
        if rollback_evidence != self.rollback_evidence() {
            self.rollback_evidence.store(rollback_evidence.into());
        }
        result
    }
}

impl Reminding for MarkFile {
    fn reminders(&self, now: Monotonic) -> Option<(Vec<Reminder>, Vec<String>)> {
        self.remember(|it| Some((it.reminders(now)?, it.masters.names.clone())))
    }

    fn hear(&self, master: &str, answer: Reminder) {
        self.remember(|it| it.hear(master, answer));
    }
}

fn epochs(cluster: &ClusterFile) -> Epochs {
    Epochs { newest: cluster.epoch, write_off: cluster.last_write_off(cluster.epoch) }
}

fn rememberers(cluster: &ClusterFile, me: NodeId) -> Rememberers {
    let masters = cluster.masters_to_ask(cluster.nodes[usize::from(me)].region);
    Rememberers::new(masters.map(|it| it.name.clone()).collect())
}

fn since_1970(time: SystemTime) -> Duration {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

fn record(mark: &Mark) -> Vec<u8> {
    let made_at = since_1970(SystemTime::now()).as_nanos() as u64;
    let mut body = [0; BODY_BYTES];
    borsh::to_writer(&mut body[..], &(made_at, mark)).expect("it fits");
    [&crc32fast::hash(&body).to_le_bytes(), &body[..]].concat()
}

/// The mark, and whether it was a node that last wrote the file.
fn read(file: &File) -> Option<(Mark, bool)> {
    let mut bytes = [0; 4 + BODY_BYTES];
    let length = file.read_at(&mut bytes, 0).ok()?;
    let (checksum, body) = bytes[..length].split_first_chunk()?;
    let (made_at, mark): (u64, Mark) = borsh::BorshDeserialize::deserialize(&mut &body[..]).ok()?;
    // Unlike the time of modification, this one cannot be set by whoever copies the file.
    let changed = file.metadata().ok()?;
    let changed_at = Duration::new(changed.ctime() as u64, changed.ctime_nsec() as u32);
    let is_sound = body.len() == BODY_BYTES && crc32fast::hash(body).to_le_bytes() == *checksum;
    let is_untouched = changed_at.abs_diff(Duration::from_nanos(made_at)) <= WRITE_DELAY_MAX;
    is_sound.then_some((mark, is_untouched))
}

/// Those of clusters that have been thrown away. Ours has not, and an old mark of it may be all that shows a restore.
fn remove_abandoned(folder: &Path, our_cluster: &str) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
        if name.strip_prefix("meridian-").is_some_and(|it| !it.starts_with(our_cluster))
            && [".mark", ".tokens", ".counts", ".invitations"].iter().any(|it| name.ends_with(it))
            && age() > Some(ABANDONED_AFTER)
        {
            let _ = fs::remove_file(entry.path());
        }
    }
}

#[test]
fn a_mark_is_not_believed_if_it_is_in_use_damaged_or_put_back() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("mark");
    let largest = Generation { vmclock: Some(1), id: Some([2; 16]), ..Generation::default() };
    let (file, mark) = (open(&path).unwrap(), Mark::new(7, largest, Default::default()));
    assert!(open(&path).is_err());
    assert_eq!(read(&file), None);
    // A stall between making a record and writing it costs the proof, so it may take some tries.
    let is_believed = |_| {
        file.write_all_at(&record(&mark), 0).is_ok() && read(&file) == Some((mark.clone(), true))
    };
    assert!((0..100).any(is_believed));

    let (copy, mut damaged) = (record(&mark), record(&mark));
    damaged[12] ^= 1;
    file.write_all_at(&damaged, 0).unwrap();
    assert_eq!(read(&file), None);
    std::thread::sleep(WRITE_DELAY_MAX * 2);
    fs::write(&path, copy).unwrap();
    assert_eq!(read(&file), Some((mark, false)));
}

#[test]
fn only_the_old_files_of_other_clusters_are_removed() {
    let folder = tempfile::tempdir().unwrap();
    let cases = [
        ("meridian-ours-0.mark", 2, true),
        ("meridian-ours-master0.counts", 2, true),
        ("meridian-other-0.mark", 0, true),
        ("meridian-other-1.mark", 2, false),
    ];
    for (name, days, _) in cases {
        let file = File::create(folder.path().join(name)).unwrap();
        file.set_modified(SystemTime::now() - ABANDONED_AFTER * days).unwrap();
    }
    remove_abandoned(folder.path(), "ours");
    for (name, _, is_kept) in cases {
        assert_eq!(folder.path().join(name).exists(), is_kept, "{name}");
    }
}

//! Keeps the node's [`Mark`] in a file of shared memory, which is on no disk and ends with the boot.
//! Without it the node works as ever, and each start is taken for one from an old disk.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI64, AtomicU64, AtomicUsize};
use std::time::{Duration, Instant, SystemTime};

use meridian_cluster::ClusterFile;
use meridian_engine::{FormerEra, LOST_TIME_MAX, OnNewReferees, Proof, Standing};
use meridian_model::NodeId;
use meridian_store::{Mark, Moment, Referees, Remembered, Store};
use meridian_time::{CounterAnswer, CounterQuestion, ERROR_BOUND_MAX, HeardTally, Monotonic};
use meridian_timekeeper::{Clock, Comparer, Reading, shared_memory::open};
use parking_lot::Mutex;
use ring::rand::SystemRandom;

/// How long a start that has a mark waits for its clock, before it goes on with the mark unjudged.
const CLOCK_WAIT: Duration = Duration::from_secs(1);
/// A file that changed so long after its record was made has been put back by someone else.
const WRITE_DELAY_MAX: Duration = Duration::from_millis(100);
/// A record is padded to this, so that a shorter one leaves nothing of the last.
const BODY_BYTES: usize = 2_052;
const ABANDONED_AFTER: Duration = Duration::from_secs(24 * 3_600);
/// A reading whose offset is this near to the mark's cannot end the era, however wide the two are.
const OFFSET_SLACK: u64 = (LOST_TIME_MAX.as_nanos() - 4 * ERROR_BOUND_MAX.as_nanos()) as u64;
const BROKEN_TIME: &str = "the counter has not run on with the time, as when a machine is restored \
                           from a snapshot or the time sources step";
/// How often a lane looks whether the masters have answered, and at most how many times. The mark
/// gives up sooner, unless the counter stands still.
const AWAITING: (Duration, usize) = (Duration::from_micros(250), 4_000);

pub struct MarkFile {
    /// Locked for as long as the process lives, so that a mark serves one process at a time.
    file: Option<File>,
    pub tallies: TalliesFile,
    state: Mutex<State>,
    /// Counts the changes of the mark's standing. With the [`offset`] of its moment and the counter at
    /// its last look, it lets an ordinary turn take no lock.
    version: AtomicU64,
    offset: AtomicI64,
    looked_at: AtomicI64,
    /// How many lanes no longer wait for backers.
    lanes_backed: AtomicUsize,
    store: Store,
    clock: Clock,
}

struct State {
    mark: Mark,
    referees: Referees,
    remembered: Remembered,
    /// The names of the referees, if they are masters.
    masters: Vec<String>,
    standing: Option<Standing>,
}

/// The peers' tallies, each in the place of its node's number. Without the file a restart forgets them, as
/// the peers can tell.
#[derive(Default)]
pub struct TalliesFile {
    file: Option<File>,
    /// What the last process has left.
    pub found: Vec<(NodeId, HeardTally)>,
}

impl TalliesFile {
    fn open(path: &Path) -> io::Result<Self> {
        let (file, mut bytes) = (open(path)?, Vec::new());
        (&file).take((HeardTally::BYTES as u64) << NodeId::BITS).read_to_end(&mut bytes)?;
        let found = HeardTally::all_in(&bytes).map(|(node, it)| (node as NodeId, it)).collect();
        Ok(Self { file: Some(file), found })
    }

    pub fn save(&self, node: NodeId, heard: HeardTally) {
        if let Some(file) = &self.file {
            // Only the first write to a page needs room, so a failure leaves no older record behind.
            let _ =
                file.write_all_at(&heard.to_bytes(), u64::from(node) * HeardTally::BYTES as u64);
        }
    }
}

/// What a lane has last been told.
#[derive(Default)]
pub struct Known(u64);

impl MarkFile {
    /// Takes over the last process's mark, and keeps its era unless `store` may have lost something.
    pub fn take(
        (cluster, me): (&ClusterFile, NodeId),
        is_ignored: bool,
        store: &Store,
        clock: &Clock,
    ) -> Arc<Self> {
        let path = &cluster.mark_path(me);
        remove_abandoned(path.parent().expect("it is a file"));
        let complain = |error: &io::Error| {
            tracing::warn!(path = %path.display(), %error, "cannot keep a mark, so a restart must hear every peer");
        };
        let file = open(path).inspect_err(complain).ok();
        let found = file.as_ref().filter(|_| !is_ignored).and_then(read);
        let found = found.ok_or("it has no mark from this boot to go by");
        let mark = found.and_then(|mark| check(mark, store, clock)).unwrap_or_else(|why| {
            tracing::info!(why, "the disk may be an old one, so the replicas recover");
            Mark::new(store.log_position(), clock.read().counter, &mut fresh)
        });
        let (era, is_found) = (mark.era, mark.moment.is_some());
        let (referees, masters) = referees(cluster, me);
        let remembered = Remembered::new(&cluster.id, me, cluster.epoch);
        let (tallies, failure) = match TalliesFile::open(&cluster.peers_tallies_path(me)) {
            Ok(tallies) => (tallies, None),
            Err(error) => (TalliesFile::default(), Some(error)),
        };
        let taken = Arc::new(Self {
            file,
            tallies,
            state: Mutex::new(State { mark, referees, remembered, masters, standing: None }),
            version: 1.into(),
            offset: 0.into(),
            looked_at: 0.into(),
            lanes_backed: 0.into(),
            store: store.clone(),
            clock: clock.clone(),
        });
        let has_time = clock.read().interval.is_ok();
        taken.look(|_| ());
        match has_time {
            _ if !is_found || taken.eras().0 != era => {}
            true => tracing::info!(
                "the disk is proved to have lost nothing since the last process, so the replicas \
                 that had caught up then need only a majority to rejoin"
            ),
            false => {
                tracing::info!("the node cannot tell the time, and will judge its mark when it can")
            }
        }
        if let Some(error) = failure {
            tracing::warn!(%error, "cannot keep the peers' tallies, so a restart forgets them");
        }
        clock.carry_questions_of(Arc::<Self>::downgrade(&taken));
        taken
    }

    /// Takes the referees and the epoch from a new cluster file.
    pub fn follow(&self, cluster: &ClusterFile, me: NodeId) {
        let (new, state) = (referees(cluster, me), &mut *self.state.lock());
        (state.referees, state.masters) = new;
        state.remembered.follow(cluster.epoch);
    }

    pub fn is_kept(&self) -> bool {
        self.file.is_some()
    }

    /// For the lanes' [`Config`](meridian_engine::Config).
    pub fn eras(&self) -> (u32, Option<FormerEra>) {
        let mark = &self.state.lock().mark;
        (mark.era, mark.former())
    }

    /// Each of the `lanes` calls it once, when it no longer waits for backers.
    pub fn end_absence(&self, lanes: usize) {
        if self.lanes_backed.fetch_add(1, SeqCst) + 1 == lanes {
            self.state.lock().mark.absence = None;
        }
    }

    /// A reading for a turn, and the standing once the mark has been judged by it, if that is news.
    /// After a pause it waits a moment for the masters.
    #[inline]
    pub fn read_clock(&self, known: &mut Known) -> (Reading, Option<Standing>) {
        let reading = self.clock.read();
        let has_moved = |now| offset(now).abs_diff(self.offset.load(SeqCst)) > OFFSET_SLACK;
        let unseen = reading.counter - Monotonic::from_nanos(self.looked_at.load(SeqCst));
        let is_usual = !moment(&reading).is_some_and(has_moved) && unseen <= Mark::LOOKING;
        if is_usual && self.version.load(SeqCst) == known.0 {
            return (reading, None);
        }
        for _ in 0..AWAITING.1 {
            let (reading, version) = self.look(|_| ());
            let state = self.state.lock();
            if state.standing.is_some() {
                known.0 = version;
                return (reading, state.standing);
            }
            drop(state);
            std::thread::sleep(AWAITING.0);
        }
        (self.clock.read(), None)
    }

    /// For the first lane: the question for the referees that are peers, if one is due.
    pub fn question_for_peers(&self, now: Monotonic) -> Option<(CounterQuestion, Vec<u32>)> {
        let state = &mut *self.state.try_lock()?;
        let question =
            (!state.referees.are_masters).then(|| state.mark.question(now, &state.referees));
        Some((question??, state.referees.ids.clone()))
    }

    pub fn hear_referee(&self, referee: u32, answer: CounterAnswer, at: Monotonic) {
        self.look(|it| {
            it.mark.hear((referee, answer, at), &it.referees, &mut fresh);
            it.remembered.hear(referee, answer, at);
        });
    }

    pub fn take_verdict(&self, verdict: OnNewReferees) {
        let take = |it: &mut State| it.mark.take_verdict(verdict, &it.referees, &mut fresh);
        match verdict {
            // It comes all the time, and can wait for the next look to be saved.
            OnNewReferees::AcceptedAt(_) => take(&mut self.state.lock()),
            OnNewReferees::InVain => _ = self.look(take),
        }
    }

    /// Must come between a sync and any lane's hearing of it.
    pub fn advance(&self) {
        if self.state.lock().mark.log != self.store.log_position() {
            self.look(|_| ());
        }
    }

    /// Must come between the saving of a proof and any lane's hearing of it.
    pub fn keep_past(&self, saved: Proof) {
        self.look(|it| {
            it.mark.past = it.mark.past.followed_by(saved);
            it.remembered.note_saved(saved);
        });
    }

    pub fn past_or(&self, on_disk: Proof) -> Proof {
        let state = &mut *self.state.lock();
        let past = state.mark.past_or(on_disk);
        state.remembered.note_saved(past);
        past
    }

    /// Shows the mark a new reading, lets `then` change it, and saves it. Returns the reading and the version.
    fn look(&self, then: impl FnOnce(&mut State)) -> (Reading, u64) {
        let state = &mut *self.state.lock();
        let (reading, before) = (self.clock.read(), state.mark.clone());
        state.mark.log = self.store.log_position();
        let first = || before.moment.is_none().then(|| self.clock.read_unsettled(reading.counter));
        let time = reading.interval.ok().or_else(|| first().flatten());
        state.mark.date_start(|| self.clock.read_unsettled(reading.counter));
        state.mark.look(reading.counter, time, &state.referees, &mut fresh);
        then(state);
        let mark = &state.mark;
        if let Some(file) = &self.file {
            // `open` has given it its page, so this cannot run out of room.
            file.write_all_at(&record(mark), 0)
                .expect("P1: a mark that fell behind would be a false proof");
        }
        self.store.keep_log_from(mark.log);
        // The version first: a lane that finds the rest in order must not go on in the old era.
        let last = std::mem::replace(
            &mut state.standing,
            mark.standing(&state.referees, &state.remembered),
        );
        let gist = |it: Option<Standing>| it.map(|it| Standing { moment: None, ..it });
        let news = u64::from(gist(last) != gist(state.standing));
        let version = self.version.fetch_add(news, SeqCst) + news;
        self.offset.store(mark.moment.map_or(i64::MIN, offset), SeqCst);
        self.looked_at.store(reading.counter.as_nanos(), SeqCst);
        if mark.era != before.era || last.is_some() && state.standing.is_none() {
            self.clock.hurry_question();
        }
        log_change(&before, mark);
        (reading, version)
    }
}

impl Comparer for MarkFile {
    fn questions(&self) -> (Vec<CounterQuestion>, Vec<String>) {
        // This also keeps an idle node's moment new, since drift wears out an old one.
        let told = self.clock.last_told();
        self.look(|it| it.mark.note_told(told));
        let state = &mut *self.state.lock();
        let now = self.clock.read().counter;
        let question =
            state.referees.are_masters.then(|| state.mark.question(now, &state.referees));
        let others = state.remembered.questions(state.mark.era, now, &state.referees);
        (
            question.flatten().into_iter().chain(others.into_iter().flatten()).collect(),
            state.masters.clone(),
        )
    }

    fn hear(&self, master: &str, answer: CounterAnswer, at: Monotonic) {
        self.hear_referee(number_of(master), answer, at);
    }
}

fn log_change(before: &Mark, now: &Mark) {
    let recover = |why| tracing::warn!(why, "the disk may be an old one, so the replicas recover");
    let is_same_era = now.era == before.era;
    match now.former() {
        former if before.moment.is_none() || is_same_era && former == before.former() => {}
        Some(former) if former.is_borne_out => tracing::info!(
            "other machines show that this one was not restored, so its replicas need only a \
             majority to rejoin"
        ),
        Some(former) if former.has_stepped => recover(BROKEN_TIME),
        Some(_) => recover("it was paused, and too few other machines have answered since"),
        None => recover("other machines do not bear its counter out"),
    }
}

fn referees(cluster: &ClusterFile, me: NodeId) -> (Referees, Vec<String>) {
    let node = &cluster.nodes[usize::from(me)];
    let masters = cluster.masters_to_ask(node.region);
    let masters = masters.filter(|it| !it.external && it.machine != node.machine);
    let names: Vec<_> = masters.map(|it| it.name.clone()).collect();
    let (ids, liars) = (names.iter().map(|it| number_of(it)).collect(), cluster.settings.liars);
    (Referees::new(ids, liars as usize, &cluster.topology(), me), names)
}

/// It stays the same when other masters come and go.
fn number_of(master: &str) -> u32 {
    crc32fast::hash(master.as_bytes())
}

fn fresh() -> u64 {
    // Not from a generator in our memory, which a snapshot would make repeat itself.
    let bytes = ring::rand::generate(&SystemRandom::new()).expect("the kernel has randomness");
    u64::from_le_bytes(bytes.expose())
}

#[inline]
fn moment(reading: &Reading) -> Option<Moment> {
    reading.interval.ok().map(|time| Moment { counter: reading.counter, time })
}

/// How far the time is ahead of the counter.
#[inline]
fn offset(it: Moment) -> i64 {
    it.time.earliest.as_nanos().saturating_sub(it.counter.as_nanos())
}

/// Without a time the mark keeps its old moment, and the first reading that has one judges it.
fn check(mark: Mark, store: &Store, clock: &Clock) -> Result<Mark, &'static str> {
    if !store.log_had_reached(mark.log) {
        return Err("its log ends before the mark");
    }
    let mut mark = mark.taken_over(clock.read().counter).ok_or("the mark has expired")?;
    store.keep_log_from(mark.log);
    let (began, slice) = (Instant::now(), Mark::LOOKING.to_duration());
    while clock.wait_until_serving(slice).is_err() && began.elapsed() < CLOCK_WAIT {
        mark.date_start(|| clock.read_unsettled(clock.read().counter));
    }
    Ok(mark)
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

fn read(file: &File) -> Option<Mark> {
    let mut bytes = [0; 4 + BODY_BYTES];
    let length = file.read_at(&mut bytes, 0).ok()?;
    let (checksum, body) = bytes[..length].split_first_chunk()?;
    let (made_at, mark): (u64, Mark) = borsh::BorshDeserialize::deserialize(&mut &body[..]).ok()?;
    // Unlike the time of modification, this one cannot be set by whoever copies the file.
    let changed = file.metadata().ok()?;
    let changed_at = Duration::new(changed.ctime() as u64, changed.ctime_nsec() as u32);
    let is_sound = body.len() == BODY_BYTES && crc32fast::hash(body).to_le_bytes() == *checksum;
    (is_sound && changed_at.abs_diff(Duration::from_nanos(made_at)) <= WRITE_DELAY_MAX)
        .then_some(mark)
}

/// Those of clusters that have been thrown away.
fn remove_abandoned(folder: &Path) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
        if name.starts_with("meridian-")
            && (name.ends_with(".mark") || name.ends_with(".tallies"))
            && age() > Some(ABANDONED_AFTER)
        {
            let _ = fs::remove_file(entry.path());
        }
    }
}

#[cfg(test)]
mod tests {
    use meridian_time::Tally;

    use super::*;

    #[test]
    fn the_peers_tallies_are_kept_for_the_next_process() {
        let folder = tempfile::tempdir().unwrap();
        let start = || TalliesFile::open(&folder.path().join("tallies")).unwrap();
        let heard = |count| HeardTally::new(Tally { id: 7, count });
        assert_eq!(start().found, []);
        for (node, count) in [(NodeId::MAX, 1), (0, 2), (NodeId::MAX, 3)] {
            start().save(node, heard(count));
        }
        assert_eq!(start().found, [(0, heard(2)), (NodeId::MAX, heard(3))]);
    }

    /// Decodes as a mark that has every option, the longest finding, and the most referees.
    struct Largest;

    impl Read for Largest {
        fn read(&mut self, field: &mut [u8]) -> io::Result<usize> {
            match field.len() {
                // Among these is the length of a list.
                4 => field.copy_from_slice(&(meridian_store::REFEREES_MAX as u32).to_le_bytes()),
                _ => field.fill(1),
            }
            Ok(field.len())
        }
    }

    #[test]
    fn the_largest_mark_fits_its_record() {
        let mark: Mark = borsh::BorshDeserialize::deserialize_reader(&mut Largest).unwrap();
        let length = borsh::object_length(&mark).unwrap();
        assert!(length > BODY_BYTES / 2, "{length} bytes cannot hold all the referees");
        assert_eq!(record(&mark).len(), 4 + BODY_BYTES);
    }

    #[test]
    fn a_mark_is_not_believed_if_it_is_in_use_damaged_or_put_back() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("mark");
        let (file, mark) =
            (open(&path).unwrap(), Mark::new(Default::default(), Monotonic::ZERO, &mut || 7));
        assert!(open(&path).is_err());
        assert_eq!(read(&file), None);
        // A stall between making a record and writing it costs the proof, so it may take some tries.
        let is_believed =
            |_| file.write_all_at(&record(&mark), 0).is_ok() && read(&file).as_ref() == Some(&mark);
        assert!((0..100).any(is_believed));

        let (copy, mut damaged) = (record(&mark), record(&mark));
        damaged[12] ^= 1;
        file.write_all_at(&damaged, 0).unwrap();
        assert_eq!(read(&file), None);
        std::thread::sleep(WRITE_DELAY_MAX * 2);
        fs::write(&path, copy).unwrap();
        assert_eq!(read(&file), None);
    }
}

//! What a participant remembers of other groups' attempts, so that it never says "not prepared" of
//! one that it prepared, and never prepares one twice. It forgets only what has been aborted or is below
//! the owner's watermark, and refuses all of that.
//!
//! Nearly every attempt is above all its owner's earlier ones, and is never asked about again. So
//! attempts are only noted in a list, and are filed under their owners when a question needs it.

use std::collections::VecDeque;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::section::Section;
use meridian_model::{GroupId, prefetch_end, prefetch_whole};
use meridian_protocol::ports::Serial;
use meridian_protocol::wire::AttemptId;
use meridian_time::Timestamp;
use rustc_hash::FxHashMap;

use super::{Flaw, MANY_PEERS, SectionHead};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum VoteState {
    Unseen,
    /// Prepared, but with no vote until the credits that it rides on are decided.
    Riding,
    Prepared(Timestamp),
    /// It never has had a vote for it, and never will.
    Fenced,
    /// Its owner has finished with it.
    Past,
}

/// The list is pruned when it has doubled, and this much more.
const PRUNING_SLACK: usize = 64;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Range {
    watermark: Serial,
    /// No attempt is above this.
    newest: Serial,
}

/// One owner's attempts, sorted.
type File = VecDeque<(Serial, VoteState)>;

/// A prepared attempt. The rest of its serial is that of its owner's newest.
#[derive(Clone, Copy)]
struct Note {
    owner: GroupId,
    low_bits: u32,
    stamp: Timestamp,
}

impl Note {
    #[inline(always)]
    fn of(owner: GroupId, serial: Serial, stamp: Timestamp) -> Self {
        Self { owner, low_bits: serial.sequence as u32, stamp }
    }

    /// Whether it may be added to the list, and still tell its `serial`.
    #[inline(always)]
    fn follows(self, newest: Serial, serial: Serial) -> bool {
        self.serial(newest) == serial && serial.sequence > newest.sequence
    }

    #[inline]
    fn serial(self, newest: Serial) -> Serial {
        Serial { sequence: newest.sequence >> 32 << 32 | u64::from(self.low_bits), ..newest }
    }

    fn in_full(self, ranges: &FxHashMap<GroupId, Range>) -> (AttemptId, VoteState) {
        let serial = self.serial(ranges[&self.owner].newest);
        (AttemptId { owner: self.owner, serial }, VoteState::Prepared(self.stamp))
    }
}

#[derive(Default)]
pub struct ParticipantVotes {
    ranges: FxHashMap<GroupId, Range>,
    /// Each is above all that its owner has earlier in this list, or filed.
    noted: Vec<Note>,
    filed: FxHashMap<GroupId, File>,
    /// How many more may be remembered before the next pruning.
    room: usize,
}

fn position(file: &File, serial: Serial) -> Result<usize, usize> {
    file.binary_search_by_key(&serial, |attempt| attempt.0)
}

impl ParticipantVotes {
    #[inline]
    pub fn recall(&mut self, attempt: AttemptId) -> VoteState {
        match self.ranges.get(&attempt.owner) {
            Some(range) if attempt.serial < range.watermark => VoteState::Past,
            Some(range) if attempt.serial <= range.newest => {
                self.find(attempt).map_or(VoteState::Unseen, |memory| *memory)
            }
            _ => VoteState::Unseen,
        }
    }

    pub fn watermark(&self, owner: GroupId) -> Serial {
        self.ranges.get(&owner).map(|it| it.watermark).unwrap_or_default()
    }

    /// All of this owner's attempts above this one are unseen.
    #[inline]
    pub fn newest(&self, owner: GroupId) -> Serial {
        self.ranges.get(&owner).map(|it| it.newest.max(it.watermark)).unwrap_or_default()
    }

    /// How many of this owner's attempts, from that one on, have our vote and are open or posted.
    pub fn count_unaborted(&mut self, owner: GroupId, since: Serial) -> usize {
        if !self.ranges.contains_key(&owner) {
            return 0;
        }
        let later = self.file_of(owner).iter().filter(|it| it.0 >= since);
        later.filter(|it| matches!(it.1, VoteState::Prepared(_))).count()
    }

    /// Hints that this owner's attempt is about to be recalled.
    #[inline]
    pub fn prefetch(&self, owner: GroupId) {
        self.ranges.get(&owner).inspect(|&range| prefetch_whole(range));
    }

    /// Before an entry of so many bytes. A small section takes about 64.
    #[inline]
    pub(super) fn fetch_ranges(&self, bytes: usize) {
        if (MANY_PEERS..=bytes / 32).contains(&self.ranges.len()) {
            meridian_model::fetch_each(self.ranges.values());
        }
    }

    /// Only for a rider before its vote has been given, or for an attempt that has been aborted.
    pub fn revise(&mut self, attempt: AttemptId, memory: VoteState) {
        if let Some(kept) = self.find(attempt) {
            *kept = memory;
        }
    }

    #[inline(always)]
    pub fn remember(
        &mut self,
        AttemptId { owner, serial }: AttemptId,
        memory: VoteState,
        watermark: Serial,
    ) -> Result<(), Flaw> {
        let range = self.ranges.entry(owner).or_default();
        range.watermark = range.watermark.max(watermark);
        if let VoteState::Prepared(stamp) = memory
            && let note = Note::of(owner, serial, stamp)
            && note.follows(range.newest, serial)
        {
            range.newest = serial;
            prefetch_end(&self.noted);
            self.noted.push(note);
        } else {
            self.file(AttemptId { owner, serial }, memory)?;
        }
        self.room = self.room.checked_sub(1).unwrap_or_else(|| self.prune() + PRUNING_SLACK);
        Ok(())
    }

    /// For the rows of a section, whose sequences rise.
    #[inline]
    pub fn remember_all(
        &mut self,
        head: SectionHead,
        rows: &Section,
        watermark: Serial,
    ) -> Result<(), Flaw> {
        let range = self.ranges.entry(head.owner).or_default();
        range.watermark = range.watermark.max(watermark);
        let (mut newest, mut row) = (range.newest, 0);
        self.noted.reserve(rows.len());
        while row < rows.len()
            && let serial = head.attempt(rows, row).serial
            && let note = Note::of(head.owner, serial, head.stamp_of(row))
            && note.follows(newest, serial)
        {
            self.noted.push(note);
            (newest, row) = (serial, row + 1);
        }
        range.newest = newest;
        self.room = self.room.checked_sub(row).unwrap_or_else(|| self.prune() + PRUNING_SLACK);
        (row..rows.len()).try_for_each(|row| {
            self.remember(
                head.attempt(rows, row),
                VoteState::Prepared(head.stamp_of(row)),
                watermark,
            )
        })
    }

    #[cold]
    fn file(
        &mut self,
        AttemptId { owner, serial }: AttemptId,
        memory: VoteState,
    ) -> Result<(), Flaw> {
        let file = self.file_of(owner);
        let Err(at) = position(file, serial) else {
            return Err("its log prepares or fences an attempt twice");
        };
        file.insert(at, (serial, memory));
        self.ranges.entry(owner).and_modify(|range| range.newest = range.newest.max(serial));
        Ok(())
    }

    fn find(&mut self, attempt: AttemptId) -> Option<&mut VoteState> {
        let file = self.file_of(attempt.owner);
        position(file, attempt.serial).ok().map(|at| &mut file[at].1)
    }

    fn file_of(&mut self, owner: GroupId) -> &mut File {
        for note in self.noted.drain(..) {
            let (AttemptId { owner, serial }, memory) = note.in_full(&self.ranges);
            self.filed.entry(owner).or_default().push_back((serial, memory));
        }
        self.filed.entry(owner).or_default()
    }

    /// Forgets what is below the watermarks, and returns how many are left.
    #[cold]
    fn prune(&mut self) -> usize {
        let Self { ranges, noted, filed, .. } = self;
        // An owner's attempts come in runs.
        let mut last = None;
        noted.retain(|note| {
            last.take_if(|&mut (other, _)| other != note.owner);
            let (_, range) = last.get_or_insert_with(|| (note.owner, &ranges[&note.owner]));
            note.serial(range.newest) >= range.watermark
        });
        noted.shrink_to(4 * (noted.len() + PRUNING_SLACK));
        filed.retain(|owner, file| {
            let watermark = ranges[owner].watermark;
            file.drain(..file.partition_point(|attempt| attempt.0 < watermark));
            !file.is_empty()
        });
        noted.len() + filed.values().map(File::len).sum::<usize>()
    }
}

impl BorshSerialize for ParticipantVotes {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let noted = Vec::from_iter(self.noted.iter().map(|note| note.in_full(&self.ranges)));
        (&self.ranges, noted, &self.filed, self.room).serialize(writer)
    }
}

impl BorshDeserialize for ParticipantVotes {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (ranges, noted, filed, room): (_, Vec<(AttemptId, VoteState)>, _, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let mut votes = Self { ranges, noted: vec![], filed, room };
        for (AttemptId { owner, serial }, memory) in noted {
            votes.file_of(owner).push_back((serial, memory));
        }
        Ok(votes)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_question_about_an_owner_with_no_attempt_leaves_nothing_to_prune() {
        let mut votes = ParticipantVotes::default();
        assert_eq!((votes.count_unaborted(7, Serial::default()), votes.prune()), (0, 0));
    }

    #[test]
    fn all_above_the_watermarks_is_recalled_and_little_else_is_kept() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut participant_votes, mut twin, mut watermarks) =
            (ParticipantVotes::default(), BTreeMap::new(), [0; 5]);
        // They pass into a new term, and beyond 32 bits.
        let serial = |it: u64| Serial { term: 2 + it / 41_000, sequence: it + (1 << 32) - 61_000 };
        for step in 300..100_000 {
            // Long stretches ask nothing, so that the list is pruned unfiled too.
            let asks = step % 2_000 < 500;
            let behind =
                if asks && random.random_ratio(1, 9) { random.random_range(0..300) } else { 0 };
            let (owner, sequence) = (random.random_range(0..5), step - behind);
            let attempt = AttemptId { owner: owner as GroupId, serial: serial(sequence) };
            let (is_past, known) = (sequence < watermarks[owner], twin.get(&attempt).copied());
            let expected =
                if is_past { VoteState::Past } else { known.unwrap_or(VoteState::Unseen) };
            assert_eq!(participant_votes.recall(attempt), expected);
            if expected == VoteState::Unseen {
                let memory = VoteState::Prepared(Timestamp::from_nanos(step as i64));
                let watermark = sequence.saturating_sub(random.random_range(200..400));
                participant_votes.remember(attempt, memory, serial(watermark)).unwrap();
                twin.insert(attempt, memory);
                watermarks[owner] = watermarks[owner].max(watermark);
            } else if !is_past {
                participant_votes.revise(attempt, VoteState::Fenced);
                twin.insert(attempt, VoteState::Fenced);
            }
            if step % 7_001 == 0 {
                participant_votes =
                    borsh::from_slice(&borsh::to_vec(&participant_votes).unwrap()).unwrap();
            }
            let filed: usize = participant_votes.filed.values().map(File::len).sum();
            assert!(participant_votes.noted.len() + filed < 700);
        }
    }
}

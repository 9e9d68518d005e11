//! The state machine that every replica of a group runs over its log.
//!
//! Stamps rise strictly along the log. So below the log's newest timestamp and its oldest open
//! Prepare, history can no longer change, and *any* replica may serve it: see [`Ledger::safe_time`].
//!
//! One thing happens ahead of the log. A commit is a fact once all its Prepares are committed, so
//! a leader posts it on hearing of it. The Prepare stays, marked, until its Commit is in the log:
//! that makes the record harmless when it comes, and tells a later tenure to log it if it never did.

mod agreement;
mod body;
mod checks;
mod digest;
mod entry;
mod events;
mod labels;
mod lost;
mod open;
mod open_section;
mod pairs;
mod participant_votes;
mod posting;
mod postings;
mod reads;
mod record;
mod rejections;
mod remainder;
mod repairs;
mod restore;
mod rides;
mod ring;
mod tallies;
mod unchecked;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::section::Section;
use meridian_model::{GroupId, Leg, Sharding};
use meridian_protocol::ports::{Book, Breach, Decision, Serial};
use meridian_protocol::wire::AttemptId;
use meridian_time::{Span, Timestamp};

use crate::parity;
use agreement::Agreement;
pub use agreement::AgreementRecord;
pub use body::{Body, Posting, postings_of};
pub use checks::Flaw;
use checks::require;
use digest::Digests;
pub use digest::check_saved_history;
pub use entry::Draft;
#[cfg(feature = "sabotage")]
pub use entry::decode_all;
use entry::{Item, Items};
pub use open::{OpenPrepare, OpenPrepares};
pub use open_section::SectionHead;
pub use pairs::{Baseline, Second, second_at_or_above, second_at_or_below, timestamp_of};
use participant_votes::ParticipantVotes;
pub use participant_votes::VoteState;
pub use record::{PrepareNumber, Record};
use rejections::Rejections;
pub use repairs::RepairRecord;
pub use rides::DependencyState;
use rides::Rides;
pub(crate) use ring::Ring;

/// With fewer, a table that has a row for each costs few misses.
const MANY_PEERS: usize = 16;

const MALFORMED: Flaw = "an entry of its log cannot be decoded";
const FLIPPED: Flaw = "a bit has flipped in its memory";
const BEGUN_TWICE: Flaw = "its log begins an attempt twice";
const STAMPED_IN_THE_PAST: Flaw = "its log stamps a Prepare in the closed past";
const NOT_OPEN: Flaw = "its log names a Prepare that is not open";

#[derive(BorshSerialize, BorshDeserialize)]
#[repr(align(64))]
pub struct Prepared {
    pub attempt: AttemptId,
    pub stamp: Timestamp,
    pub body: Body,
    /// Set if it has been posted ahead of the log.
    pub committed: Option<Timestamp>,
}

const _: () = assert!(size_of::<Option<Prepared>>() == 128);

impl Prepared {
    #[inline(always)]
    fn parity(&self) -> u8 {
        let AttemptId { owner, serial: Serial { term, sequence } } = self.attempt;
        let committed = self.committed.map_or(0, |it| it.as_nanos() as u64 ^ 1);
        let words = [owner.into(), term, sequence, self.stamp.as_nanos() as u64, committed];
        parity::of_words(words) ^ self.body.parity()
    }

    /// After each change.
    #[inline(always)]
    fn seal(&mut self) {
        self.body.parity ^= self.parity();
    }

    #[inline(always)]
    pub fn is_intact(&self) -> bool {
        self.parity() == 0
    }
}

/// All of the ledger that is not in the book. It is saved with each checkpoint.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct State {
    /// The highest timestamp in the log.
    pub closed: Timestamp,
    pub lease_end: Timestamp,
    /// Above every attempt that this group has logged.
    pub next_serial: Serial,
    pub prepared: OpenPrepares,
    pub participant_votes: ParticipantVotes,
    pub rejections: Rejections,
    pub rides: Rides,
    pub digests: Digests,
    /// The first since an operator last let the replica resume.
    pub breach: Option<Breach>,
    #[borsh(serialize_with = "Agreement::write", deserialize_with = "Agreement::read")]
    pub agreement: Agreement,
}

pub struct Ledger<B> {
    pub group: GroupId,
    pub sharding: Sharding,
    pub book: B,
    pub state: State,
    pub records_applied: u64,
    flaw: Option<Flaw>,
    /// Empty between entries.
    commits: Vec<(PrepareNumber, Timestamp)>,
    /// Room for those of the transfer that is being posted.
    legs: Vec<Leg>,
    torn_draws: restore::TornDraws,
}

impl<B: Book> Ledger<B> {
    pub fn new(group: GroupId, sharding: Sharding, mut book: B, state: State) -> Self {
        book.count_holds_apart(state.agreement.may_have_hold_below_zero(book.held_horizon()));
        Self {
            group,
            sharding,
            book,
            state,
            records_applied: 0,
            flaw: None,
            commits: vec![],
            legs: vec![],
            torn_draws: Default::default(),
        }
    }

    pub fn own(&self, serial: Serial) -> AttemptId {
        AttemptId { owner: self.group, serial }
    }

    /// Once it has one, nothing more may be applied to the ledger, told from it or saved of it.
    #[inline]
    pub fn flaw(&self) -> Option<Flaw> {
        self.flaw.or(self.book.has_met_flipped_bit().then_some(FLIPPED))
    }

    /// Keeps the first flaw that is found.
    #[inline]
    pub fn note(&mut self, check: Result<(), Flaw>) {
        if let Err(flaw) = check {
            self.flaw.get_or_insert(flaw);
        }
    }

    /// Takes note of a test of parity, and returns its result.
    #[inline(always)]
    pub fn passes_parity(&mut self, is_intact: bool) -> bool {
        self.note(require(is_intact, FLIPPED));
        is_intact
    }

    /// The same for a Prepare, if it is open.
    #[inline(always)]
    pub fn is_prepare_intact(&mut self, number: PrepareNumber) -> bool {
        self.passes_parity(self.state.prepared.get(number).is_none_or(Prepared::is_intact))
    }

    /// Before they are saved, which would give a flipped bit a good parity.
    pub fn check_open_prepares(&mut self) {
        self.passes_parity(self.state.prepared.are_intact());
    }

    /// Afterwards [`Self::prepared`] has it, if it is open.
    pub fn unpack(&mut self, number: PrepareNumber) {
        let unpacked = self.state.prepared.unpack(number);
        self.note(unpacked);
    }

    pub fn unpack_all(&mut self) {
        let unpacked = self.state.prepared.unpack_below(Timestamp::MAX);
        self.note(unpacked);
    }

    /// Returns how many records the entry held. It may end half-way, with [`Ledger::flaw`].
    pub fn apply(&mut self, entry: &[u8]) -> u64 {
        let before = self.records_applied;
        self.state.participant_votes.fetch_ranges(entry.len());
        let applied = self.apply_items(Items::of(entry));
        self.note(applied);
        self.records_applied - before
    }

    fn apply_items(&mut self, mut items: Items) -> Result<(), Flaw> {
        let mut commits = std::mem::take(&mut self.commits);
        while items.are_left() {
            let closes = match items.next().ok_or(MALFORMED)? {
                Item::Begin { serial, stamp, body } => {
                    require(serial >= self.state.next_serial, BEGUN_TWICE)?;
                    self.pass(serial);
                    self.prepare(self.own(serial), stamp, items.padded(body), body.len())?
                }
                Item::Prepare { attempt, watermark, stamp, body } => {
                    self.state.participant_votes.remember(
                        attempt,
                        VoteState::Prepared(stamp),
                        watermark,
                    )?;
                    self.prepare(attempt, stamp, items.padded(body), body.len())?
                }
                Item::Commit { prepare, timestamp } => {
                    commits.push((prepare, timestamp));
                    timestamp
                }
                Item::OwnSection { term, stamp, rows } => {
                    let rows = Section::read(rows).ok_or(MALFORMED)?;
                    let head = SectionHead { owner: self.group, term, stamp };
                    let first = head.attempt(&rows, 0).serial;
                    let last = head.attempt(&rows, rows.len() - 1).serial;
                    require(self.state.next_serial <= first && first <= last, BEGUN_TWICE)?;
                    self.pass(last);
                    self.prepare_section(head, rows)?
                }
                Item::RemoteSection { head, watermark, rows } => {
                    let rows = Section::read(rows).ok_or(MALFORMED)?;
                    self.state.participant_votes.remember_all(head, &rows, watermark)?;
                    self.prepare_section(head, rows)?
                }
                Item::Commits(run) => {
                    let first = commits.len();
                    commits.extend(run.iter());
                    self.records_applied += (commits.len() - first).saturating_sub(1) as u64;
                    commits[first..].iter().map(|it| it.1).fold(Timestamp::ZERO, Timestamp::max)
                }
                Item::Other(bytes) => {
                    let record = entry::other_record(bytes).ok_or(MALFORMED)?;
                    let closes = record.closes();
                    self.apply_record(record)?;
                    closes
                }
            };
            self.state.closed = self.state.closed.max(closes);
            self.records_applied += 1;
        }
        // No other record reads what a Commit writes. So they are left until now, and wait for memory side by side.
        self.post_in_order::<true>(&commits)?;
        commits.clear();
        self.commits = commits;
        self.state.prepared.tidy(self.state.closed)
    }

    fn apply_record(&mut self, record: Record) -> Result<(), Flaw> {
        match record {
            Record::Abort { prepare } => {
                self.state.prepared.unpack(prepare)?;
                let prepared @ &Prepared { attempt, committed, .. } =
                    self.state.prepared.get(prepare).ok_or(NOT_OPEN)?;
                require(prepared.is_intact(), FLIPPED)?;
                require(committed.is_none(), "an attempt is both committed and aborted")?;
                // A write-off may make its owner ask again. Our vote would then commit it there alone.
                if attempt.owner != self.group {
                    self.state.participant_votes.revise(attempt, VoteState::Past);
                }
                self.state.prepared.remove(prepare);
                self.state.decided(self.group, prepare, None)?;
            }
            Record::Ride { rider, credits } => {
                self.state.prepared.unpack(rider)?;
                self.state.prepared.get(rider).ok_or(NOT_OPEN)?;
                self.state.ride(self.group, rider, &credits);
            }
            Record::Decline(decision) => self.decline(&decision, self.state.closed),
            Record::LateDecline { stamp, decision } => {
                self.decline(&decision, stamp - Span::NANOSECOND)
            }
            Record::Decline24(decision) => self.decline(&decision, Timestamp::ZERO),
            Record::Reject { serial, stamp, call, why } => {
                self.pass(serial);
                self.state.rejections.remember(stamp, call, why);
            }
            Record::Fence { attempt } => {
                self.state.participant_votes.remember(
                    attempt,
                    VoteState::Fenced,
                    Serial::default(),
                )?;
            }
            Record::Open { stamp, terms, wallets } => {
                require(stamp > self.state.closed, "its log opens wallets in the closed past")?;
                self.state.digests.open(stamp, terms, &wallets);
                self.book.open(stamp, terms, &wallets);
            }
            Record::OpenNamed { stamp, terms, wallets } => {
                self.open_named(stamp, terms, &wallets)?
            }
            Record::Agreement(record) => self.apply_agreement(record),
            Record::Close(_) => {}
            Record::Lease { end } => self.state.lease_end = self.state.lease_end.max(end),
            Record::CutLease { end } => self.state.lease_end = end,
        }
        Ok(())
    }

    fn decline(&mut self, decision: &Decision, closed: Timestamp) {
        self.pass(decision.attempt);
        let mut content = Vec::with_capacity(64);
        let decision = decision.pack(&mut content).filed_above(closed);
        self.state.digests.decide(&decision);
        self.book.decide_packed(&decision);
        labels::index_keys(&mut self.book, &mut self.state.digests, &decision);
    }

    fn pass(&mut self, serial: Serial) {
        let next = Serial { sequence: serial.sequence + 1, ..serial };
        self.state.next_serial = self.state.next_serial.max(next);
    }

    #[inline(always)]
    fn prepare(
        &mut self,
        attempt: AttemptId,
        stamp: Timestamp,
        bytes: &[u8],
        length: usize,
    ) -> Result<Timestamp, Flaw> {
        require(stamp > self.state.closed, STAMPED_IN_THE_PAST)?;
        self.state.prepared.push(attempt, stamp, bytes, length).ok_or(MALFORMED)?;
        Ok(stamp)
    }

    /// Returns its last stamp.
    #[inline(always)]
    fn prepare_section(&mut self, head: SectionHead, rows: Section) -> Result<Timestamp, Flaw> {
        require(head.stamp > self.state.closed, STAMPED_IN_THE_PAST)?;
        let last = rows.len() - 1;
        self.records_applied += last as u64;
        self.state.prepared.push_section(head, rows);
        Ok(head.stamp_of(last))
    }

    #[inline]
    pub fn prepared(&self, number: PrepareNumber) -> &Prepared {
        self.state.prepared.get(number).expect("the Prepare is committed and open")
    }

    /// The lowest timestamp at which an open Prepare may be posted, if its credits have committed.
    #[inline]
    pub fn earliest_commit(&self, number: PrepareNumber) -> Option<Timestamp> {
        let DependencyState::Covered(earliest) = self.state.rides.dependency_state(number) else {
            return None;
        };
        Some(earliest.max(self.prepared(number).stamp))
    }

    /// Posts an attempt that is known to be committed, although the log does not say so yet.
    pub fn post(&mut self, number: PrepareNumber, timestamp: Timestamp) {
        let posted = self.post_single::<false>(number, timestamp);
        self.note(posted);
    }

    /// The same for Prepares that may lie in sections.
    pub fn post_all(&mut self, commits: &[(PrepareNumber, Timestamp)]) {
        let posted = self.post_in_order::<false>(commits);
        self.note(posted);
    }

    /// The newest timestamp whose snapshot this replica holds whole, and which can never change.
    pub fn safe_time(&self) -> Timestamp {
        let oldest = self.state.prepared.oldest_stamp();
        oldest.map_or(self.state.closed, |stamp| stamp - Span::NANOSECOND)
    }

    /// All of this group's attempts below this one are resolved in its committed log.
    pub fn watermark(&self) -> Serial {
        let oldest = self.state.prepared.oldest_of(self.group);
        oldest.map_or(self.state.next_serial, |attempt| attempt.serial)
    }
}

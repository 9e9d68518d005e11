//! What the replicas of one group say to each other.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::NodeId;
use raft::eraftpb::{self, Entry, EntryType, MessageType};

use crate::ports::{BookSize, Breach, put_varint, take_varint};

/// Raft's id for a replica: the index of the entry that added it, and its node. So an id is
/// never used twice, and a later replica on a node has a higher one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ReplicaId(pub u64);

impl ReplicaId {
    pub fn new(added_at: u64, node: NodeId) -> Self {
        Self(added_at << NodeId::BITS | u64::from(node))
    }

    pub fn node(self) -> NodeId {
        self.0 as NodeId
    }

    pub fn added_at(self) -> u64 {
        self.0 >> NodeId::BITS
    }
}

/// The membership as of the entry `changed_at`.
#[derive(Clone, Debug, Default)]
pub struct Members {
    pub changed_at: u64,
    /// That entry's term.
    pub changed_in: u64,
    /// And its [`Checksum`], or 0 if it has none or was applied under format 28 or earlier.
    pub checksum: u64,
    pub voters: Vec<ReplicaId>,
    pub learners: Vec<ReplicaId>,
    /// The replicas that were ever written off, and how the group went on without each.
    pub written_off: Vec<(ReplicaId, Cutoff)>,
    pub stand_ins: Vec<StandIn>,
    /// The nodes that the group has ever left. They may still have a copy.
    pub left: Vec<NodeId>,
    /// No later change goes by a cluster file that is older than this.
    pub epoch: u32,
    /// How many replicas the quorums go by, or 0 for as many as founded the group. See [`Members::count_or`].
    pub count: u8,
}

/// The count is saved as the highest byte of the epoch, which no epoch reaches. So earlier releases' checkpoints have 0.
const COUNT_SHIFT: u32 = 24;
/// The highest bit of that byte says that a checksum follows.
const HAS_CHECKSUM: u32 = 1 << 31;

impl BorshSerialize for Members {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        let Self { changed_at, changed_in, voters, learners, written_off, stand_ins, left, .. } =
            self;
        let checksum = Some(self.checksum).filter(|&it| it != 0);
        let flag = checksum.map_or(0, |_| HAS_CHECKSUM);
        let last = self.epoch | u32::from(self.count) << COUNT_SHIFT | flag;
        (changed_at, changed_in, voters, learners, written_off, stand_ins, left, last)
            .serialize(writer)?;
        checksum.map_or(Ok(()), |it| it.serialize(writer))
    }
}

impl BorshDeserialize for Members {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (changed_at, changed_in, voters, learners, written_off, stand_ins, left, last): (
            _,
            _,
            _,
            _,
            _,
            _,
            _,
            u32,
        ) = BorshDeserialize::deserialize_reader(reader)?;
        let checksum = if last & HAS_CHECKSUM == 0 { 0 } else { u64::deserialize_reader(reader)? };
        let last = last & !HAS_CHECKSUM;
        let (epoch, count) = (last % (1 << COUNT_SHIFT), (last >> COUNT_SHIFT) as u8);
        Ok(Self {
            changed_at,
            changed_in,
            checksum,
            voters,
            learners,
            written_off,
            stand_ins,
            left,
            epoch,
            count,
        })
    }
}

/// A member that was added on a spare, to take the place of a voter that had long been silent.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct StandIn {
    pub replica: ReplicaId,
    /// Only its node means anything.
    pub relieves: ReplicaId,
}

/// Where a write-off cut the group's history.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Cutoff {
    pub kept: LogEnd,
    /// Above every term of the lost, and below every term since.
    pub term: u64,
}

impl Cutoff {
    /// Whether a log that ends there has entries which the group has given up.
    pub fn gave_up(&self, log: LogEnd) -> bool {
        log > self.kept && log.term < self.term
    }
}

impl Members {
    /// The voters are so many, or one more or fewer. It follows the cluster file's number, a step at a time.
    pub fn count_or(&self, founders: usize) -> usize {
        if self.count == 0 { founders } else { self.count.into() }
    }

    pub fn all(&self) -> impl Iterator<Item = ReplicaId> {
        self.voters.iter().chain(&self.learners).copied()
    }

    /// A write-off may give up entries, so a later change can have a lower index. Its term is higher.
    pub fn or_newer<'a>(&'a self, other: &'a Self) -> &'a Self {
        if other.is_newer_than(self) { other } else { self }
    }

    pub fn is_newer_than(&self, other: &Self) -> bool {
        (self.changed_in, self.changed_at) > (other.changed_in, other.changed_at)
    }

    pub fn remove(&mut self, replica: ReplicaId) {
        self.voters.retain(|&it| it != replica);
        self.learners.retain(|&it| it != replica);
        self.stand_ins.retain(|it| it.replica != replica);
        self.left.retain(|&node| node != replica.node());
        self.left.push(replica.node());
    }

    /// Whether it was added as one. The cluster file may have come to want its node since.
    pub fn was_stand_in(&self, replica: ReplicaId) -> bool {
        self.stand_ins.iter().any(|it| it.replica == replica)
    }

    pub fn has_removed(&self, replica: ReplicaId) -> bool {
        replica.added_at() <= self.changed_at && self.all().all(|member| member != replica)
    }
}

/// The end of a log, ordered as Raft orders logs when it votes.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct LogEnd {
    pub term: u64,
    pub index: u64,
}

/// Of an entry of the sender's log, and those of its term before it: see `replica/chain.rs`.
#[derive(Clone, Copy, Debug)]
pub struct Checksum {
    pub entry: LogEnd,
    pub value: u64,
}

/// Packed, because every append and every acknowledgement carries one.
impl BorshSerialize for Checksum {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        put_varint(writer, self.entry.term)?;
        put_varint(writer, self.entry.index)?;
        self.value.serialize(writer)
    }
}

impl BorshDeserialize for Checksum {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let entry = LogEnd { term: take_varint(reader)?, index: take_varint(reader)? };
        Ok(Self { entry, value: u64::deserialize_reader(reader)? })
    }
}

/// Of a replica's ledger, once it has applied the log up to `index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Digest {
    pub index: u64,
    pub value: u64,
}

/// A replica's last few, oldest first.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Digests {
    pub from: ReplicaId,
    pub term: u64,
    pub list: Vec<Digest>,
    /// The nodes whose books its own was copied from, until other replicas have confirmed it.
    pub copied_from: Vec<NodeId>,
    pub breach: Option<Breach>,
}

/// Asks a node what it has of a group.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Poll {
    pub from: ReplicaId,
    /// It asks a leader to vouch for it too.
    pub is_recovering: bool,
    pub round: u64,
    /// Of its term.
    pub generation: u32,
}

/// The answer to a poll.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub from: ReplicaId,
    pub term: u64,
    pub log: LogEnd,
    pub members: Members,
    /// The replicas that later changes in its log add, promote or remove. Those may be committed.
    pub pending: Vec<ReplicaId>,
    pub has_rejoined: bool,
    pub copy: CopyState,
    /// Where its cluster file wants the group.
    pub wanted: Vec<NodeId>,
    /// The nodes that its file lets stand in.
    pub spares: Vec<NodeId>,
    /// The last epoch of its file that listed other nodes for the group.
    pub epoch: u32,
    /// The poll's.
    pub round: u64,
    /// Changes whenever the node may have lost some of its copy: it starts, erases it or finds it damaged.
    pub life: u64,
}

/// What a replica knows to be wrong with its own copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CopyState {
    Sound,
    /// It is out of service. All that it reports is true, but it will never vote or lead again.
    Damaged,
    /// It began blank, and may lack some of what it had acknowledged before that.
    Refilling,
    /// It has yet to rejoin, and its masters say that its disk is old, or have yet to say.
    Old,
}

/// The answer from a node with no replica or a blank one. Its fields are as in a [`Report`].
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct NoCopy {
    pub wanted: Vec<NodeId>,
    pub epoch: u32,
    pub round: u64,
    pub life: u64,
}

impl NoCopy {
    /// What a voter with an empty log would report.
    pub fn into_report_of(self, from: ReplicaId) -> Report {
        let Self { wanted, epoch, round, life } = self;
        Report {
            from,
            term: 0,
            log: LogEnd::default(),
            members: Members::default(),
            pending: vec![],
            has_rejoined: false,
            copy: CopyState::Refilling,
            wanted,
            spares: vec![],
            epoch,
            round,
            life,
        }
    }
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum ReplicaMessage {
    Raft(RaftMessage),
    Poll(Poll),
    Report(Box<Report>),
    /// A Raft message came for this replica, and the node does not have it.
    Vacant {
        member: ReplicaId,
        disk_room: u64,
    },
    /// The leader's word to start this member, blank.
    Create(ReplicaId),
    /// The leader's log is on so many disks up to `end` that the voter `to` and these neighbours complete a quorum.
    Saved {
        to: ReplicaId,
        end: LogEnd,
        neighbours: Vec<ReplicaId>,
    },
    /// The voter `from` has had the leader's `Saved`, and has the log on its own disk up to `end`.
    AlsoSaved {
        from: ReplicaId,
        end: LogEnd,
    },
    NoCopy(NoCopy),
    /// The leader proposed this entry after it heard of the start of `to`, and has committed it.
    Vouch {
        to: ReplicaId,
        entry: LogEnd,
    },
    /// Answers a message from an old incarnation. The vector that comes with it says the rest.
    Superseded,
    /// Asks a spare whether it takes a stand-in of this size now. Only a yes is answered.
    SeekRoom(BookSize),
    HasRoom,
    /// Asks a follower whether it has a checkpoint to give, since none comes from the leader. Only a yes is answered.
    SeekCopy,
    HasCopy,
    /// The sender's node is about to stop, and asks its leader to drop the silent voters first.
    Stopping,
    MayStop,
    /// The sender has another entry there than the receiver, of the same term.
    Differs {
        index: u64,
        /// It leads, and has committed its own.
        is_decided: bool,
    },
    /// Asks the voter `to` which term it is in.
    ConfirmTerm {
        to: ReplicaId,
        round: u64,
    },
    /// The voter `from` was in the term of `end` after the round began, and its log ended at that index.
    TermConfirmed {
        from: ReplicaId,
        end: LogEnd,
        round: ReadRound,
    },
    ///  The sender cannot read all of its book's archive, so it is not to be handed the lead.
    Mending,
}

/// Random, and so names one round of one front.
pub type FrontRound = std::num::NonZeroU64;

/// A round of confirming a leader's term for strong reads, by who began it.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum ReadRound {
    Leader(u64),
    Front(FrontRound),
}

/// Encoded by hand, because protobuf walks every message twice and copies its entries. Its numbers are packed, since
/// a starved node pays for each byte.
pub struct RaftMessage(pub Box<eraftpb::Message>);

impl fmt::Debug for RaftMessage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let eraftpb::Message { msg_type, term, index, log_term, commit, reject, .. } = *self.0;
        let (to, entries) = (ReplicaId(self.0.to).added_at(), self.0.entries.len());
        write!(
            f,
            "{msg_type:?} to #{to} term {term} at {index}/{log_term} +{entries} commit {commit}"
        )?;
        f.write_str(if reject { " rejected" } else { "" })
    }
}

impl BorshSerialize for RaftMessage {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let m = &self.0;
        (m.msg_type as u8, m.reject, &m.context[..]).serialize(writer)?;
        [m.to, m.from, m.term, m.log_term, m.index, m.commit, m.commit_term, m.reject_hint]
            .into_iter()
            .try_for_each(|it| put_varint(writer, it))?;
        put_varint(writer, m.entries.len() as u64)?;
        m.entries.iter().try_for_each(|entry| {
            [entry.term, entry.index].into_iter().try_for_each(|it| put_varint(writer, it))?;
            (entry.entry_type as u8, &entry.data[..]).serialize(writer)
        })
    }
}

impl BorshDeserialize for RaftMessage {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut m = Box::<eraftpb::Message>::default();
        let (kind, reject, context) = <(u8, bool, Vec<u8>)>::deserialize_reader(reader)?;
        m.msg_type = MessageType::from_i32(kind.into()).ok_or(io::ErrorKind::InvalidData)?;
        (m.reject, m.context) = (reject, context.into());
        let mut numbers = [0; 8];
        for number in &mut numbers {
            *number = take_varint(reader)?;
        }
        [m.to, m.from, m.term, m.log_term, m.index, m.commit, m.commit_term, m.reject_hint] =
            numbers;
        for _ in 0..take_varint(reader)? {
            let (term, index) = (take_varint(reader)?, take_varint(reader)?);
            let (kind, data) = <(u8, Vec<u8>)>::deserialize_reader(reader)?;
            let entry_type = EntryType::from_i32(kind.into()).ok_or(io::ErrorKind::InvalidData)?;
            m.entries.push(Entry {
                entry_type,
                term,
                index,
                data: data.into(),
                ..Entry::default()
            });
        }
        Ok(Self(m))
    }
}

use meridian_model::limits::Limit;
use meridian_model::{Overload, Refusal};

/// Each counter needs a doc comment of one line, which is its help text in `/metrics`.
macro_rules! counters {
    ($(#[doc = $help:literal] $name:ident)*) => {
        /// Running totals. Most count a rare path, so that the simulator can tell which it reached.
        #[derive(Default)]
        pub struct Counters {
            $(#[doc = $help] pub $name: u64,)*
        }

        impl Counters {
            pub fn list(&self) -> Vec<(&'static str, u64)> {
                vec![$((stringify!($name), self.$name)),*]
            }

            /// What each counter counts, by its name.
            pub const HELP: &[(&str, &str)] = &[$((stringify!($name), $help.trim_ascii())),*];
        }
    };
}

counters! {
    // Answers to callers.
    /// Transfers answered as confirmed, replays included.
    confirmed
    /// Transfers answered as declined, replays included.
    declined
    /// Requests to open wallets that were carried out.
    openings
    /// Reads, lookups and pages that were answered.
    reads
    /// Answers to Now, the node's own health checks included.
    times_told
    /// Requests that a lane refused, for any reason.
    refused
    /// Requests that had to wait for admission.
    queued
    /// Writes whose callers were told that the outcome is unknown.
    unknown
    /// Transfers whose id was already used with other content.
    conflicts
    /// Requests that a lane rejected as invalid.
    invalid
    /// Resends and lookups that were answered as half applied.
    half_applied

    // Refusals, by reason.
    /// Requests refused because the lane had been overloaded for over a second.
    refused_lasting
    /// Requests refused because they had not started a second after they were sent.
    refused_waited
    /// Requests refused because a leader that they need is far behind.
    shed_for_delay
    /// Requests refused because the lane held as many as it may.
    refused_full
    /// Requests whose deadline passed before they were sent to a leader.
    refused_expired
    /// Requests that reached a leader here after their deadline.
    expired_at_leader
    /// Requests that waited for the clock to pass a timestamp their caller had seen.
    waited_for_caller
    /// Requests refused because their caller had seen a later time than the clock's.
    refused_behind_caller
    /// Requests refused because the node did not know the time.
    refused_clock
    /// Requests refused because no other machine vouched for the clock.
    refused_no_witness
    /// Requests refused because a group did not answer in time.
    refused_unavailable
    /// Writes refused because their groups' disks lack room.
    refused_disk_full
    /// Captures, voids and refunds that were refused because their originals had too many legs.
    refused_wide_draws
    /// Holds and changes of terms that were refused because a group had no memory for them.
    refused_holds_and_terms

    // Work and latency.
    /// Batches of requests that the lanes started.
    batches
    /// Sections that leaders here made of their own transfers.
    sections
    /// Transfers that committed without leaving their sections.
    section_commits
    /// Times that a section's credits were sent to a participant again.
    sections_resent
    /// Transfers that their owner's leader handled singly, outside a section.
    unpacked
    /// Credits that came in a section, and that a participant handled singly.
    credits_unpacked
    /// Time from arrival to outcome, summed over transfers.
    transfer_nanos
    /// Time from arrival to getting a timestamp, summed over transfers.
    stamp_wait_nanos
    /// Time that transfers' outcomes were ready but waited for the clocks.
    commit_wait_nanos
    /// Turns of the engines' event loops.
    turns
    /// Messages that the engines handled, with each row of a batch as one.
    messages
    /// Log entries that leaders here proposed.
    entries_proposed

    // Links.
    /// Frames sent to other lanes.
    frames_sent
    /// Bytes in the frames sent to other lanes.
    frame_bytes_sent
    /// Frames and messages dropped because no sound lane could have sent them.
    frames_malformed
    /// Replicas' messages dropped because their frame could not be shown to be fresh.
    frames_fenced
    /// Times a lane learned of a new start of a peer.
    peer_restarts
    /// Searches for a group's leader, after a peer turned out not to lead it.
    leader_searches
    /// Requests sent to a leader again for lack of an answer.
    resends
    /// Times a lane found itself far slower than its peers.
    fell_sick

    // The clock.
    /// Transfers whose third clock was the masters' check, and not a second witness.
    stamped_alone
    /// Transfers that skipped the witness, to use a participant's clock instead.
    hasty
    /// Transfers that skipped the witness and then had to be stamped with one.
    hasty_returned
    /// Prepares turned down because this node could not act as their witness.
    hasty_refused
    /// Rounds of asking another machine for the time.
    witness_rounds
    /// Times a witness was slow, so that others were asked.
    witness_hedges
    /// Rounds of asking a witness that no new request needed, as to end a commit-wait.
    gate_pings
    /// Readings of witnesses that disagreed with this node's clock.
    contradictions
    /// Times a lane had the clock resynchronise because two machines disagreed with it.
    resyncs
    /// Times a lane's clock fell below a time that had already passed.
    clock_behind

    // Contended wallets.
    /// Transfers that waited at their owner's leader for undecided money.
    debits_parked
    /// Prepares that waited at a participant for undecided money.
    legs_parked
    /// Waits for undecided money that ran out.
    parked_expired
    /// Transfers put off because a wallet that they credit could not yet take it.
    credits_yielded
    /// Attempts aborted because a participant's wallet was contended.
    contended_votes
    /// Prepares that spent credits which were still undecided.
    rides
    /// Attempts aborted because a credit that they had spent was aborted.
    rides_void
    /// Transfers that lost so often that they then waited for sure money.
    rides_given_up
    /// Times a wallet with waiters had its longest allowed chain of riders.
    chains_cut
    /// Declines dated at an earlier instant, at which the wallet was short.
    past_declines
    /// Transfers that were about to be declined when their money came.
    hopes_met
    /// Attempts that sent their credits only once their debits were claimed.
    careful_attempts
    /// Attempts allowed to wait longer, since nobody waited for their claims.
    harmless_attempts
    /// Waiting Prepares that were turned away to avoid a deadlock.
    patience_lost
    /// Times a transfer waited a round with nothing claimed before it tried again.
    steps_aside
    /// Times a late transfer backed off before it tried again.
    rests
    /// Aborted attempts whose money was freed early for those that waited.
    claims_forgone
    /// Times a wallet began to put off younger credits, so that a waiting debit is decided.
    drains
    /// Drains that lasted so long that no debit could pass an older one.
    strict_drains
    /// Times a transfer took the age of the first waiter in a drain.
    ages_inherited
    /// Transfers that came again undecided, and kept their age.
    ages_kept

    // Commit.
    /// Resent transfers that were answered from a stored outcome.
    replays
    /// Resent transfers that joined an attempt which was under way.
    joins
    /// Repeated requests that were given their earlier rejection.
    rejections_repeated
    /// Checks that a transfer's other wallets are valid, before it is declined.
    vettings
    /// Transfers whose payers were short, and that shared those checks as rows.
    short_rows
    /// Attempts that only asked whether each group would prepare, as for a huge credit.
    trials
    /// Attempts aborted because a participant was busy.
    busy_votes
    /// Attempts that a participant declined.
    remote_declines
    /// Attempts aborted because a participant did not vote in time.
    attempts_timed_out
    /// Votes that a follower gave in its leader's place, across regions.
    votes_from_followers
    /// Commits that a participant heard of before it had applied their Prepare.
    results_ahead
    /// Open attempts that a new leader took up from its predecessor.
    attempts_inherited
    /// Inherited attempts that committed.
    inherited_commits
    /// Inherited attempts that aborted.
    inherited_aborts
    /// Commits that a new leader had posted already, and logged again.
    commits_relogged
    /// Promises never to prepare an attempt, given to its new coordinator.
    fences
    /// Times a participant asked for an attempt's overdue result.
    inquiries
    /// Participants' inquiries that were answered with a commit.
    inquiry_commits
    /// Participants' inquiries that were answered with an abort.
    inquiry_aborts
    /// Prepares that came again, and got the same vote.
    repeated_prepares
    /// Prepares that came after their attempt had ended.
    late_prepares
    /// Times a leader held work back because too much was unfinished or unsaved.
    congested

    // Groups that check each other, and lost history.
    /// Comparisons with another group that found the same shared transfers.
    sums_agreed
    /// Times a replica found its group to disagree with another.
    disagreements
    /// Legs that other groups have posted for transfers which a group here has lost.
    half_applied_legs
    /// Rows that the repairs of earlier releases' data have read.
    repair_rows
    /// Holds that those have found to have released more than they reserved.
    holds_overreleased
    /// Commits whose legs were not posted, since they spent a credit that was lost.
    legs_left_out
    /// Commits whose legs were posted above their timestamp, after a write-off.
    legs_posted_late
    /// Votes on inherited attempts that a participant looked up in its history.
    attempts_recalled

    // Reads.
    /// Leases that leaders here logged or renewed.
    leases
    /// Rounds in which a leader here had a majority confirm its term.
    read_rounds
    /// Confirmations of a leader's term that a front in another region began.
    front_rounds
    /// Wallets of reads that shared another read's question to a leader.
    reads_shared
    /// Reads that waited at a leader, as for an open Prepare.
    reads_blocked
    /// Requests that left their leader's window, since they wait for another group.
    set_aside
    /// Small requests that could not start at once, and so took the slower way through admission.
    requests_unpacked
    /// Times that a blocked wallet of a slice was tried again.
    reads_retried
    /// Wallets that left their slice at a leader, and were read singly.
    reads_unpacked
    /// Transfers that left their section at a front, and became calls of their own.
    calls_unpacked
    /// Reads made again at a higher timestamp, to include a commit or an opening.
    reads_moved_up
    /// Unblocked reads moved to below an open Prepare.
    reads_moved_back
    /// Reads answered by a replica that does not lead.
    reads_from_followers
    /// Pages and wide reads that were queued behind payments.
    bulk_reads
    /// Times a request waited for history to be read from disk.
    paged_in

    // Raft.
    /// Times a replica here stood for election.
    elections
    /// Times a replica here began to serve as leader.
    tenures
    /// Leadership transfers that leaders here began.
    handovers
    /// Leadership transfers given up because the target did not take over.
    handovers_abandoned
    /// Messages that a replica kept while it took over the lead.
    messages_kept
    /// Times a leader stepped down because no majority answered.
    quorum_lost
    /// Times a leader stepped down because too much waited for its disk.
    leads_dropped
    /// Appends dropped because this node's store was too far behind.
    appends_refused
    /// Times that a replica stopped applying its log until checkpoints had freed memory.
    applying_paused
    /// Appends not sent because they could fill their receiver's disk.
    appends_withheld
    /// Committed entries applied before this node's disk had them.
    applied_unsynced
    /// Messages dropped because no sound replica could have sent them.
    messages_refused

    // Recovery.
    /// Replicas that started with proof that their disk had lost nothing.
    starts_proved
    /// Replicas that caught up after a start.
    rejoined
    /// Times a leader vouched for a recovering replica here.
    vouches
    /// Votes denied because the candidate may lack what this replica has forgotten.
    votes_withheld
    /// Times a replica heard of a newer start of itself. The node runs twice.
    superseded
    /// Replicas that started with a checkpoint ahead of their log.
    checkpoints_ahead
    /// Messages that named another entry than ours for one term and index.
    entries_differed
    /// Replicas that dropped their own uncommitted entries after a restore was caught.
    tails_dropped
    /// Replicas that an operator released.
    releases
    /// Replicas that began a new generation of their log for a write-off.
    write_offs

    // Membership.
    /// Blank replicas started on this node.
    replicas_created
    /// Removed replicas that went on as new learners, with their files.
    replicas_reused
    /// Replicas erased from this node.
    replicas_destroyed
    /// Learners that leaders here proposed as voters.
    promotions
    /// Members whose removal leaders here proposed.
    removals
    /// Voters that leaders here dropped for being silent.
    voters_dropped
    /// Stand-ins that leaders here added for nodes that are gone.
    stand_ins_added
    /// Stand-ins that leaders here proposed as voters.
    voters_relieved
    /// Times a new replica was put off because its node lacks memory or disk.
    room_refused

    // Checkpoints, copies and damage.
    /// Checkpoints that the lanes began in order to free memory.
    checkpoints
    /// Times a replica dropped the oldest part of its log.
    compactions
    /// Rounds of copying a checkpoint from a peer.
    fetches
    /// Copied checkpoints that were already too old, and needed another round.
    fetches_outdated
    /// Copied checkpoints that were installed.
    installs
    /// Copied checkpoints refused because they did not match their own digests.
    wrong_copies
    /// Segments of wallets that were checked against their digests.
    segments_checked
    /// Comparisons in which a replica's digest agreed with its peers'.
    digests_agreed
    /// Replicas whose ledger did not match its own digests.
    flawed_ledgers
    /// Times a replica's digest differed from a voter's, with no majority.
    disputes
    /// Times a replica found that a committed transfer broke a rule of the ledger.
    breaches
    /// Replicas that were put in quarantine.
    replicas_damaged
    /// Quarantines that ended.
    replicas_repaired
}

impl Counters {
    pub fn of_refusal(&mut self, refusal: Refusal) -> &mut u64 {
        match refusal {
            Refusal::Overloaded { cause: Overload::Lasting, .. } => &mut self.refused_lasting,
            Refusal::Overloaded { cause: Overload::Waited, .. } => &mut self.refused_waited,
            Refusal::Overloaded { cause: Overload::SlowLeader, .. } => &mut self.shed_for_delay,
            Refusal::Overloaded { cause: Overload::Full | Overload::Busy, .. } => {
                &mut self.refused_full
            }
            Refusal::Expired => &mut self.refused_expired,
            Refusal::Clock(_) => &mut self.refused_clock,
            Refusal::NoWitness => &mut self.refused_no_witness,
            Refusal::BehindCaller { .. } => &mut self.refused_behind_caller,
            Refusal::Unavailable => &mut self.refused_unavailable,
            Refusal::DiskFull => &mut self.refused_disk_full,
            Refusal::OverLimit(Limit::HoldsAndTerms) => &mut self.refused_holds_and_terms,
            // The node applies the other limits before the engine.
            Refusal::OverLimit(_) => &mut self.refused_wide_draws,
        }
    }
}

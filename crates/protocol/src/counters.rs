use meridian_model::{Overload, Refusal};

macro_rules! counters {
    ($($name:ident)*) => {
        /// Running totals. Most count a rare path, so that the simulator can tell which it reached.
        #[derive(Default)]
        pub struct Counters {
            $(pub $name: u64,)*
        }

        impl Counters {
            pub fn list(&self) -> Vec<(&'static str, u64)> {
                vec![$((stringify!($name), self.$name)),*]
            }
        }
    };
}

counters! {
    confirmed declined openings reads times_told refused queued unknown conflicts invalid
    refused_lasting refused_waited shed_for_delay refused_full refused_expired expired_at_leader
    waited_for_caller refused_behind_caller
    refused_clock refused_no_witness refused_unavailable refused_disk_full appends_withheld
    refused_not_finalized frames_of_other_formats
    batches transfer_nanos stamp_wait_nanos commit_wait_nanos
    turns messages frames_sent frame_bytes_sent frames_malformed frames_fenced entries_proposed
    stamped_alone hasty hasty_returned hasty_refused witness_rounds witness_hedges contradictions clock_behind reads_moved_up resyncs gate_pings leader_searches resends
    joined_by_two joined_by_all joined_by_majority joined_again support_lost
    replays rejections_repeated joins debits_parked credits_yielded legs_parked parked_expired busy_votes contended_votes
    vettings remote_declines attempts_timed_out votes_from_followers results_ahead
    rides rides_void past_declines rides_given_up chains_cut hopes_met careful_attempts harmless_attempts patience_lost
    steps_aside rests claims_forgone drains strict_drains ages_inherited ages_kept
    attempts_inherited inherited_commits inherited_aborts commits_relogged fences
    inquiries inquiry_commits inquiry_aborts repeated_prepares late_prepares
    legs_left_out legs_posted_late attempts_recalled trials
    sums_agreed disagreements half_applied_legs half_applied
    leases read_rounds front_rounds reads_shared reads_blocked reads_from_followers bulk_reads reads_moved_back congested appends_refused applied_unsynced checkpoints_ahead leads_dropped
    elections tenures handovers handovers_abandoned fell_sick messages_kept quorum_lost peer_restarts
    entries_differed tails_dropped
    starts_proved messages_refused rejoined votes_withheld vouches superseded releases write_offs
    replicas_created replicas_reused replicas_destroyed replicas_damaged replicas_repaired
    voters_dropped stand_ins_added voters_relieved room_refused
    promotions removals checkpoints compactions paged_in fetches fetches_outdated installs
    segments_checked digests_agreed flawed_ledgers disputes breaches wrong_copies
}

impl Counters {
    pub fn of_refusal(&mut self, refusal: Refusal) -> &mut u64 {
        match refusal {
            Refusal::Overloaded { cause: Overload::Lasting, .. } => &mut self.refused_lasting,
            Refusal::Overloaded { cause: Overload::Waited, .. } => &mut self.refused_waited,
            Refusal::Overloaded { cause: Overload::SlowLeader, .. } => &mut self.shed_for_delay,
            Refusal::Overloaded { cause: Overload::Full, .. } => &mut self.refused_full,
            Refusal::Expired => &mut self.refused_expired,
            Refusal::Clock(_) => &mut self.refused_clock,
            Refusal::NoWitness => &mut self.refused_no_witness,
            Refusal::BehindCaller { .. } => &mut self.refused_behind_caller,
            Refusal::Unavailable => &mut self.refused_unavailable,
            Refusal::DiskFull => &mut self.refused_disk_full,
            Refusal::NotFinalized => &mut self.refused_not_finalized,
            Refusal::OverLimit(_) => unreachable!("the node applies those before the engine"),
        }
    }
}

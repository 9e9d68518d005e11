/*
 * How a node tells a step of the time sources from a restore of its own machine. `mark.pml` shows that a
 * node is safe if it finds out that it has lost time. This model shows that it does, before it votes.
 *
 * Our machine can be put back to a snapshot, which sets its counter back by one unit, unless its host sets it
 * forward again. The sources can step either way, at any moment. Of the referees, fewer than `NEEDED` may have
 * been frozen for as long as we were put back, or lie. The others have heard our tally in the undone time,
 * but may have rebooted since. Or they have all restarted without their tallies, or with those of a time before the snapshot.
 * Peers that serve as referees keep tallies as masters do, so the model does not tell the two apart.
 *
 * A peer that has the right time, and has missed no step, asks for our vote. Its frame says when it left, on the highest line that it has
 * followed. Or a stranger does, which we have not met on our line since it last rebooted or stepped back, and whose frame is on time whatever we
 * have lost. The model is of offsets: what the time is less the counter, and a referee's counter less ours.
 */

#define REFEREES 5
#ifndef NEEDED
#define NEEDED 3
#endif
#define WRONG 2
#define STEPS 2

#define NONE 0
#define ALIKE 1
#define BEHIND 2
#define UNDONE 3
#define REBOOTED 4
#define NEW_TO_US 5

short sources, highest;  /* The line of the sources, and the highest that they have been on. */
short lost;              /* By our counter. */
bool is_restored, has_gap, have_rebooted, have_restarted, have_stale_files, are_new;
bool were_down;          /* The referees' processes were, and have missed counts. */
bool doubts_gap;
bool has_seen_loss;
byte steps;

short line, old_line;    /* Ours, as of our last reading. */
bool in_doubt, awaits_referees, has_ended;
bool is_cleared;         /* Borne out since the peer's line was first found ahead of ours. */
bool has_heard_ahead;
bool has_heard_stranger, has_met;
byte finding[REFEREES];
short told[REFEREES];    /* The line that came with each finding. */

#define count(test) ((test(0)) + (test(1)) + (test(2)) + (test(3)) + (test(4)))
#define is_alike(r) finding[r] == ALIKE
#define is_against(r) finding[r] >= BEHIND
#define is_undone(r) finding[r] == UNDONE
#define is_not_undone(r) finding[r] != NONE && finding[r] < UNDONE
#define shows_step(r) finding[r] == ALIKE && told[r] == sources + lost
#define ask_anew finding[0] = NONE; finding[1] = NONE; finding[2] = NONE; finding[3] = NONE; finding[4] = NONE

inline hear(r) {
    /* One that was frozen, or lies, says whatever passes the restore off as a step. */
    finding[r] = (r < WRONG || !is_restored -> ALIKE : (lost -> BEHIND : ALIKE));
#ifndef NO_TALLY
    finding[r] = (r >= WRONG && is_restored && !lost -> UNDONE : finding[r]);
#endif
    /* Those that have missed counts see nothing of a counter that has caught up. */
    finding[r] = (r >= WRONG && were_down && is_restored && !lost -> ALIKE : finding[r]);
#ifdef MISSED_COUNTS_NEED_A_GAP
    finding[r] = (r >= WRONG && were_down && doubts_gap -> NEW_TO_US : finding[r]);
#else
    finding[r] = (r >= WRONG && were_down && (in_doubt || doubts_gap) -> NEW_TO_US : finding[r]);
#endif
#ifdef REBOOTED_REFEREES_COUNT
    finding[r] = (r >= WRONG && have_rebooted -> ALIKE : finding[r]);
#else
    finding[r] = (r >= WRONG && have_rebooted -> REBOOTED : finding[r]);
#endif
#ifdef RESTARTED_REFEREES_COUNT
    finding[r] = (r >= WRONG && have_restarted -> ALIKE : finding[r]);
#else
    finding[r] = (r >= WRONG && have_restarted -> NEW_TO_US : finding[r]);
#endif
#ifdef STALE_FILES_COUNT
    finding[r] = (r >= WRONG && have_stale_files -> ALIKE : finding[r]);
#else
    /* Our count is far above the highest that it has, so it begins anew. */
    finding[r] = (r >= WRONG && have_stale_files -> NEW_TO_US : finding[r]);
#endif
#ifdef NEW_REFEREES_COUNT
    finding[r] = (r >= WRONG && are_new -> ALIKE : finding[r]);
#else
    /* It has rebooted, and we saw no gap. It speaks only for the time since, and no peer that we had met is heard. */
    finding[r] = (r >= WRONG && are_new -> NONE : finding[r]);
#endif
    told[r] = sources + lost;
    if
    :: count(is_against) >= NEEDED -> has_ended = true
    :: else
    fi;
    if
    :: count(is_not_undone) >= NEEDED -> awaits_referees = false
    :: else
    fi;
    if
    :: count(is_alike) >= NEEDED -> in_doubt = false; is_cleared = has_heard_ahead; has_met = has_heard_stranger
    :: else
    fi;
    doubts_gap = doubts_gap && (awaits_referees || in_doubt)
}

active proctype world() {
end:
    do
    /* Left out: a step that we were told of, and that was taken back before our clock could follow it. */
    :: d_step { steps < STEPS && line == sources + lost -> steps++; sources++; highest = (sources > highest -> sources : highest) }
    :: d_step { steps < STEPS && line == sources + lost -> steps++; sources-- }
    :: were_down = true
    /* The host makes up the lost time with no gap. Left out: it does so before our clock has shown the loss. */
    :: d_step { lost && in_doubt && has_seen_loss && line == sources + lost -> lost = 0 }
    /* The snapshot may be from before any of the steps, and has the findings of its time. */
    :: d_step { !is_restored -> is_restored = true; lost = 1 }
    :: d_step { !is_restored -> is_restored = true; has_gap = true }
    :: d_step { !is_restored -> is_restored = true; has_gap = true; have_rebooted = true }
    :: d_step { !is_restored -> is_restored = true; has_gap = true; have_restarted = true }
    :: d_step { !is_restored -> is_restored = true; has_gap = true; have_stale_files = true }
    :: d_step { !is_restored && line == 0 && sources == 0 && steps == 0 -> is_restored = true; lost = 1; sources--; steps++ }
    :: d_step { !is_restored && line == 0 && sources == 0 && steps == 0 -> is_restored = true; lost = 1; sources--; steps++; are_new = true }
    od
}

active proctype node() {
end:
    do
    :: d_step { has_gap -> has_gap = false;
#ifndef IGNORES_GAPS
            awaits_referees = true; doubts_gap = true; ask_anew
#endif
            }
    :: d_step { !has_gap && line != sources + lost ->
            has_seen_loss = lost;
            if
#ifdef ANY_BREAK_IS_A_STEP
            :: true
#else
            :: !in_doubt && count(shows_step) >= NEEDED
#endif
            :: else -> in_doubt = true; ask_anew
            fi;
            line = sources + lost; old_line = (line > old_line -> line : old_line) }
    :: d_step { !has_gap -> hear(0) }
    :: d_step { !has_gap -> hear(1) }
    :: d_step { !has_gap -> hear(2) }
    :: d_step { !has_gap -> hear(3) }
    :: d_step { !has_gap -> hear(4) }
    /* The peer's frame. */
    :: d_step { !has_gap && !awaits_referees && !in_doubt && !has_ended && sources + lost <= line ->
            if
#ifndef NO_OLD_LINE
            :: highest + lost > old_line && !is_cleared ->
                if
                :: !has_heard_ahead -> has_heard_ahead = true; ask_anew
                :: else
                fi
#endif
            :: else -> assert(!is_restored)
            fi }
    /* The stranger's. Had we met it before the snapshot, it would be that peer. */
    :: d_step { is_restored && !has_gap && !awaits_referees && !in_doubt && !has_ended ->
            if
#ifdef IGNORES_PEERS_STEPS
            /* It has stepped back since we met it, and has lost its old line. */
            :: highest > sources -> assert(false)
#endif
#ifndef TRUSTS_STRANGERS
            :: !has_met ->
                if
                :: !has_heard_stranger -> has_heard_stranger = true; ask_anew
                :: else
                fi
#endif
            :: else -> assert(false)
            fi }
    /* A step alone never ends an era. It can if the referees have missed counts. */
    :: d_step { has_ended -> assert(is_restored || were_down) }
    od
}

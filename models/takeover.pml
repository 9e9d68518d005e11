/*
 * Whether nodes that were written off can form a second group. Nodes 0 to 2 are the voters. Node 3 has the
 * best copy and no vote: it is a learner, or was dropped. Node 4 is active, and has never had a copy.
 *
 * The operator writes off two voters or all three, truthfully, and node 3 takes over. The lost may start at
 * any moment after, proved or not, and may be released. A voter that is left may restart, and then
 * forgets the claim that it has answered. Any poll may stay unanswered for ever.
 *
 * `rejoin.pml` has the terms and logs, and is too large for a fourth copy beside proofs and releases.
 * Here two of the lost that have both rejoined are a second group, and a run ends if the heir gives up.
 */

#define VOTERS 7
#define HEIR 3
#define BYSTANDER 4
#define bit(n) (1 << (n))
#define has(set, n) (((set) & bit(n)) != 0)
#define count(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1))

mtype = { idle, polling, taking_over, gone_on }; /* It has gone on once its log has removed the lost. */
mtype heir = idle;
bool is_listed;           /* Whether the heir is active, or was so in the epoch that the voters have logged. */
byte up = VOTERS, rejoined = VOTERS, proved;
byte lost;                /* The voters that the word names. */
byte told;                /* The nodes with the file that retires the lost. */
bool is_one_wanted;       /* That file keeps node 0. It need not be retired, since it was up on an empty disk. */
bool is_marked;           /* That file also has the heir as a survivor. An ordinary drain leaves no such mark. */
byte answered;            /* Who has answered the heir's claim. */
byte claimed;             /* Who remembers that. */
byte new_life, new_boot;  /* What the heir will learn from each voter's next frame. */
bool has_entry;           /* The voter that is left has one from the heir. */
bool has_served;
byte restarts;

/* What each start has heard. */
byte heard[3];
bool is_backed[3], knows_claim[3];

#define left (VOTERS & ~lost)
/* If all are lost, we may call the first two that rejoin 1 and 2. So node 0 then only answers. */
#define is_recovering(n) ((heir != idle || has_served) && has(up & ~rejoined, n) && (n || left))
#ifdef ANSWERS_THE_WRITTEN_OFF
#define shuns(n) false
#else
#define shuns(n) (heir == taking_over && has(lost, n))
#endif

#ifdef CLAIM_IS_NOT_FOLLOWED
#define follows_claim(n) false
#else
#define follows_claim(n) knows_claim[n]
#endif
#ifdef RETIRED_VOTERS_ASK_NO_FURTHER
#define asks_all(n) follows_claim(n)
#elif defined(WANTED_VOTER_ENDS_THE_SEARCH)
#define asks_all(n) (follows_claim(n) || has(told, n) && !(is_one_wanted && has(heard[n], 0)))
#else
#define asks_all(n) (follows_claim(n) || has(told, n) && is_marked)
#endif
#define has_searched(n) (has(heard[n], HEIR) || !is_listed && !asks_all(n))
#ifdef NO_CENSUS
#define has_counted(n) true
#else
#define has_counted(n) has(heard[n], BYSTANDER)
#endif
#define has_all_reports(n) (((heard[n] | bit(n)) & VOTERS) == VOTERS)

#if defined(RELEASE_NEEDS_NO_BACKER)
#define may_be_released(n) true
#elif defined(RELEASE_TRUSTS_ITS_FILE)
#define may_be_released(n) (is_backed[n] || has_all_reports(n) && has_searched(n))
#else
#define may_be_released(n) (is_backed[n] || has_all_reports(n) && has_searched(n) && (has_counted(n) || has(heard[n], HEIR)))
#endif

inline forget(n) { heard[n] = 0; is_backed[n] = false; knows_claim[n] = false }

inline rejoin(n) { rejoined = rejoined | bit(n); proved = proved & ~bit(n); forget(n) }

inline give_up() { heir = idle; answered = 0 }

/* The heir takes nothing from a voter before it has seen that frame's boot and life. */
inline hear_from(n) {
    if
    :: heir == polling && has(new_life | new_boot, n) -> give_up()
#ifndef TAKEOVER_OUTLIVES_A_RESTART
    :: heir == taking_over && has(new_boot, n) -> give_up()
#endif
    :: else
    fi;
    new_life = new_life & ~bit(n); new_boot = new_boot & ~bit(n)
}

/* A poll of a start, and its answer. A report with an entry of the heir's sets a bar that only the heir can fill. */
proctype poll(byte n, p) {
end:
    do
    :: d_step { is_recovering(n) && has(up, p) && !(has_entry && has(left, p)) ->
            new_life = new_life | bit(p) & left;
            heard[n] = heard[n] | bit(p);
            knows_claim[n] = knows_claim[n] || has(claimed, p);
            if
#ifdef CLAIMED_VOTER_BACKS
            :: has(rejoined, p) ->
#else
            :: has(rejoined & ~claimed, p) ->
#endif
                is_backed[n] = true
#ifdef PROVED_VOTERS_BACK
            :: has(proved & ~claimed, p) && has(proved, n) -> is_backed[n] = true
#endif
            :: else
            fi }
    od
}

#define START(is_proved) \
    up = up | bit(n); rejoined = rejoined & ~bit(n); forget(n); proved = proved & ~bit(n) | is_proved << n

proctype voter(byte n) {
end:
    do
    :: d_step { has(lost & ~up, n) -> START(0) }
    :: d_step { has(lost & ~up, n) && left -> START(1) }
    :: d_step { has(left, n) && lost && !restarts -> restarts++; new_boot = bit(n); claimed = 0; START(1) }
    :: d_step { has(left, n) && lost && !restarts -> restarts++; new_boot = bit(n); claimed = 0; START(0) }
    :: d_step { n && told && !has(told, n) -> told = told | bit(n) }

    /* A node with a newer file counts only once the start has that too. A heir that has gone on says so. */
    :: d_step { is_recovering(n) && has_all_reports(n) && (has(told, n) || !has(told, BYSTANDER)) ->
            heard[n] = heard[n] | bit(BYSTANDER) }
    :: d_step { is_recovering(n) && !shuns(n) && heir != gone_on ->
            heard[n] = heard[n] | bit(HEIR);
            if
            :: heir == polling -> give_up()
            :: has(left, n) -> hear_from(n)
            :: else
            fi }
    :: d_step { is_recovering(n) && has(proved, n) && is_backed[n] -> rejoin(n) }
    :: d_step { is_recovering(n) && has_all_reports(n) && has_searched(n) && has_counted(n) -> rejoin(n) }
    :: d_step { is_recovering(n) && (heard[n] & VOTERS) && may_be_released(n) -> rejoin(n) }

    /* The heir's claim, its entry, and the acknowledgement. */
    :: d_step { heir == polling && has(left & ~answered, n) ->
            claimed = claimed | bit(n); answered = answered | bit(n); hear_from(n) }
    :: d_step { heir == taking_over && has(left & rejoined, n) ->
            hear_from(n);
            if
            :: heir == taking_over -> has_entry = true; claimed = 0
            :: else
            fi }
    od
}

#define WORD(named) \
    d_step { !lost -> lost = named; up = up & ~named; rejoined = rejoined & ~named; heir = polling }

#ifdef ANY_COPY_TAKES_OVER
#define will_be_asked true
#elif defined(ONLY_NEW_NODES_ARE_TOLD)
#define will_be_asked (is_listed || left || told && is_marked)
#elif defined(UNMARKED_COPY_TAKES_OVER)
#define will_be_asked (is_listed || left || has(told, BYSTANDER))
#else
#define will_be_asked (is_listed || left || has(told, BYSTANDER) && is_marked)
#endif

init {
    byte n, p;
    atomic {
        if
        :: is_listed = true
        :: is_listed = false
        fi;
        for (n : 0 .. 2) {
            run voter(n);
            for (p : 0 .. 2) {
                if
                :: n != p -> run poll(n, p)
                :: else
                fi
            }
        }
    }
end:
    do
    :: WORD(6)
    :: WORD(7)
    /* The operator retires the voters, which are down. No other node that they know of need ever take that file. */
    :: d_step { lost == VOTERS && !up && !told -> told = bit(HEIR) }
    /* Or only two, while node 0 has no copy to report. Its start is then from a backup. */
    :: d_step { lost == VOTERS && !up && !told -> told = bit(HEIR); is_one_wanted = true }
    /* The mark is a later epoch, which at first only the heir may have. */
    :: d_step { !up && told && !is_marked -> is_marked = true; told = bit(HEIR) }
    :: d_step { !up && told == bit(HEIR) -> told = told | bit(BYSTANDER) }
    :: d_step { heir == polling && answered == left && will_be_asked -> heir = taking_over }
    :: d_step { heir == taking_over && (has_entry || !left) -> heir = gone_on }
    :: d_step { heir == gone_on -> has_served = true }
#ifdef RETIRING_HIDES_THE_HEIR
    :: d_step { heir == gone_on && is_listed -> is_listed = false }
#endif
#ifdef SERVES_WHILE_TAKING_OVER
    :: d_step { heir == taking_over && (has_entry || !left) -> has_served = true }
#endif
    :: d_step { heir == taking_over && !left -> give_up() } /* It restarts. */
    :: d_step { has_served && count(rejoined & lost) >= 2 -> assert(false) }
    od
}

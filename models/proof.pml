/*
 * A thief tries to have some node follow a history of the cluster file with a token of its own, or obey a command.
 * It has either an operator's token whose revocation has been reported done, or the key of one node.
 * With BOTH it can mislead a node that has missed the revocation, but no other.
 *
 * There are three histories: OLD, in which the token is valid; REVOKED, which follows it; and the thief's, which
 * may follow either. Any node may miss the revocation for any time. The revocation needs two votes, or else the
 * authority's signature, which the thief cannot make. `epoch.pml` has the ballots, which the thief is free to outbid.
 */

#define NODES 3
#define OLD 0
#define REVOKED 1

byte file[NODES];
bool has_voted[NODES];           /* For the revocation. */
bool has_signed[2 * NODES];      /* The thief's history, by the one that it continues. */
bool is_reported;

#define sum(list, from) (list[from] + list[from + 1] + list[from + 2])
#define is_majority(count) (2 * (count) > NODES)

#if defined(ANY_HISTORY_IS_TAKEN)
#define is_proved(base) true
#elif defined(ONE_SIGNATURE_IS_ENOUGH)
#define is_proved(base) (sum(has_signed, base * NODES) > 0)
#else
#define is_proved(base) is_majority(sum(has_signed, base * NODES))
#endif

#ifdef NODE_KEY
#define takes_token(node) false
#else
#define takes_token(node) (file[node] == OLD)
#endif

#ifdef REPORTED_ONCE_CHOSEN
#define may_report is_majority(sum(has_voted, 0))
#else
#define may_report is_majority(sum(file, 0))
#endif

#ifdef OWN_FILE_IS_ENOUGH
#define is_current(node) true
#else
#define is_current(node) is_majority((file[0] <= file[node]) + (file[1] <= file[node]) + (file[2] <= file[node]))
#endif

active proctype world() {
    byte node, base;
end:
    do
    :: atomic { select(node : 0 .. NODES - 1); select(base : OLD .. REVOKED);
        if
        :: file[node] == OLD -> has_voted[node] = true
        :: is_majority(sum(has_voted, 0)) -> file[node] = REVOKED
        :: may_report -> is_reported = true
#if defined(NODE_KEY) || defined(BOTH)
        :: has_signed[base * NODES] = true
#endif
        /* A call for a vote brings its base, which the node takes first. */
        :: is_reported && takes_token(node) ->
            file[node] = base;
#ifdef TOKEN_IS_CHECKED_ONCE
            has_signed[base * NODES + node] = true
#else
            has_signed[base * NODES + node] = takes_token(node)
#endif
#ifdef BOTH
        :: assert(!is_proved(REVOKED))
#else
        :: assert(!(file[node] <= base && is_proved(base)))
#endif
        :: is_reported -> assert(!(takes_token(node) && is_current(node)))
        fi;
        node = 0; base = 0 }
    od
}

/* The answer about a transfer that is marked as half applied: commit/src/leader/repair/marked.rs.
 *
 * The transfer has legs in two other groups. Each may lose its leg and get it back at any time, and a deposed
 * leader of either may believe anything. The owner's leader takes two requests in turn, and answers can be late.
 *
 * Checked: "confirmed" is said only if each group had its leg at some time during the request, and
 * "half applied" only if one lacked it at such a time.
 */
mtype = { Silent, Has, Lacks };
bool leg[2], had[2], lacked[2], is_open;
byte requests;
/* What each group has answered to each request. */
mtype answer[4] = Silent;

#define NOW (2 * (requests - 1))
#ifdef OLD_ANSWERS_COUNT
#define SAYS(group, what) (answer[NOW + group] == what || answer[group] == what)
#else
#define SAYS(group, what) (answer[NOW + group] == what)
#endif

inline observe(group) { had[group] = had[group] || leg[group]; lacked[group] = lacked[group] || !leg[group] }

active [2] proctype participant() {
end:
    do
    :: atomic { leg[_pid] = !leg[_pid]; observe(_pid) }
    :: atomic { requests >= 1 && answer[_pid] == Silent -> answer[_pid] = (leg[_pid] -> Has : Lacks) }
    :: atomic { requests == 2 && answer[2 + _pid] == Silent -> answer[2 + _pid] = (leg[_pid] -> Has : Lacks) }
#ifdef DEPOSED_ANSWERS
    :: atomic { is_open -> answer[NOW + _pid] = Has }
#endif
    od
}

active proctype owner() {
end:
    do
    :: atomic { !is_open && requests < 2 -> requests++; is_open = true;
        had[0] = false; had[1] = false; lacked[0] = false; lacked[1] = false; observe(0); observe(1) }
    :: atomic { is_open &&
#ifdef ONE_IS_ENOUGH
        (SAYS(0, Has) || SAYS(1, Has)) ->
#else
        SAYS(0, Has) && SAYS(1, Has) ->
#endif
        assert(had[0] && had[1]); is_open = false }
    :: atomic { is_open &&
#ifdef MARK_IS_ENOUGH
        true ->
#else
        (SAYS(0, Lacks) || SAYS(1, Lacks)) ->
#endif
        assert(lacked[0] || lacked[1]); is_open = false }
    :: atomic { is_open -> is_open = false }
    od
}

/*
 * A new line beside replaced machines that may serve on by an old cluster file: see ordering/src/joining/files.rs.
 * What must hold: two machines serve the new line only above all that the replaced ones tell.
 *
 * The sources step back once. The replaced machines keep the old line for their holdover, and can begin no other.
 * Each of two others notes where the old line stood as it left it. One of them may have been frozen, and notes too little.
 *
 * Left out: the quorum and its wait (joining.pml), and other files (memory.pml).
 */
#define HOLDOVER 2
#define END 12
#define max(a, b) ((a) > (b) -> (a) : (b))

byte old_line = 3, step, since_step, told, left[2];
bool has_joined[2];
#define now (old_line - step)

#ifdef NO_HOLDOVER
#define is_past(n) (now >= left[n])
#else
#define is_past(n) (now >= left[n] + HOLDOVER)
#endif
#ifdef IT_IS_PASSED_ON
#define may_join(n) (is_past(0) || is_past(1))
#else
#define may_join(n) is_past(n)
#endif

active [2] proctype machine() {
end:
    step > 0 && since_step >= HOLDOVER && may_join(_pid) -> has_joined[_pid] = true
}

active proctype world() {
end:
    do
    :: d_step { old_line < END -> old_line++; since_step = since_step + (step > 0) }
    :: d_step { since_step <= HOLDOVER -> told = max(told, old_line) }
#ifdef THEY_CAN_BEGIN_A_LINE
    :: d_step { step == 0 -> told = END }
#endif
    :: d_step { step == 0 -> step = 3; left[0] = old_line; left[1] = old_line }
    :: d_step { step == 0 -> step = 3; left[0] = 0; left[1] = old_line }
    :: d_step { has_joined[0] && has_joined[1] -> assert(now >= told) }
    od
}

/*
 * A wallet that becomes contended while its claims lie in open sections.
 *
 * A section is a run of Prepares that a leader and a ledger each keep together. Either may unpack any row at any
 * time, without telling the other. While a wallet has only plain claims, escrow rules by two sums. Once a debit
 * depends on a credit the wallet is contended, and its claims are listed one by one.
 *
 * commit.pml shows that an attempt has one ending, which every leader finds, and ride.pml how much a rider may
 * draw. Here a Prepare is logged as it is claimed, and the follower is the ledger that a successor starts from.
 * A leader posts a commit ahead of its log. Left out: timestamps, but for the order of stamps, and other wallets.
 */

#define ROWS 4
#define OPENING 1

mtype = { packed, unpacked, summed, listed, committed, aborted };
typedef Row {
    short change;
    mtype fate;      /* Once anyone knows it. */
    byte rides;      /* One more than the credit that it rides on. */
    /* The leader's. */
    mtype kept; mtype claim; bit is_drawn; bit is_unlogged;
    /* The follower's. */
    mtype form; bit waits; bit is_void; bit is_posted
}
Row row[ROWS];
byte count;
short balance = OPENING, logged_balance = OPENING, debit_sum, credit_sum;
bit is_contended, has_failed_over;

hidden byte i, j, credit;
hidden short least, most, truly_most, first;

#define is_open(r) (r < count && row[r].fate == 0)
#define debit_of(r) (row[r].change < 0 -> -row[r].change : 0)
#define credit_of(r) (row[r].change > 0 -> row[r].change : 0)

/* What the wallet can pay at worst and at best, as far as escrow knows. A rider has drawn all of its credit. */
inline weigh() {
    least = balance - debit_sum; most = balance + credit_sum; truly_most = balance;
    for (i : 0 .. ROWS - 1) {
        least = least - (row[i].claim == listed -> debit_of(i) - row[i].is_drawn : 0);
        most = most + (row[i].claim == listed -> credit_of(i) : 0);
        truly_most = truly_most + (i < count && row[i].fate != aborted && row[i].kept != 0 -> credit_of(i) : 0)
    }
    skip
}

inline make_claim(r) {
    if
    :: is_contended -> row[r].claim = listed
    :: else -> row[r].claim = summed; debit_sum = debit_sum + debit_of(r); credit_sum = credit_sum + credit_of(r)
    fi
}

inline prepare(amount, how) {
    row[count].change = amount; row[count].kept = how; row[count].form = how;
    make_claim(count);
    count++
}

inline contend() {
    is_contended = 1; debit_sum = 0; credit_sum = 0;
    for (i : 0 .. ROWS - 1) {
#ifdef CONTENTION_FORGETS_SECTIONS
        row[i].claim = (row[i].kept == packed && row[i].claim == summed -> 0 : row[i].claim);
#endif
        row[i].claim = (row[i].claim == summed -> listed : row[i].claim)
    }
    skip
}

inline release(r) {
    if
#ifdef SECTION_RELEASES_SUMS
    :: row[r].claim == summed || row[r].kept == packed ->
#else
    :: row[r].claim == summed ->
#endif
        debit_sum = debit_sum - debit_of(r); credit_sum = credit_sum - credit_of(r)
    :: else
    fi;
    row[r].claim = 0; row[r].kept = 0; row[r].is_drawn = 0;
    for (i : 0 .. ROWS - 1) { row[i].is_drawn = (row[i].rides == r + 1 -> 0 : row[i].is_drawn) }
    /* It stays contended until it has no claim. */
    j = 0;
    for (i : 0 .. ROWS - 1) { j = j + (row[i].claim != 0) }
    is_contended = is_contended && j > 0
}

inline tell_riders(r) {
    for (i : 0 .. ROWS - 1) {
        if
        :: row[i].rides == r + 1 && row[i].waits -> row[i].waits = 0; row[i].is_void = (row[r].fate == aborted)
        :: else
        fi
    }
    skip
}

/* The follower applies a Commit, to the section if the row is still in it. */
inline log_commit(r) {
    assert(row[r].form != 0 && !row[r].is_posted);
    assert(!row[r].waits && !row[r].is_void);
    row[r].is_posted = 1; row[r].is_unlogged = 0;
    logged_balance = logged_balance + row[r].change;
    assert(logged_balance >= 0);
    if
#ifdef SECTION_TELLS_NO_RIDER
    :: row[r].form == packed
#else
    :: false
#endif
    :: else -> tell_riders(r)
    fi;
    row[r].form = 0
}

/* Commits are logged in the order in which they were posted, and ahead of all that is claimed because of them. */
inline catch_up() {
    for (j : 0 .. ROWS - 1) {
        if
        :: row[j].is_unlogged -> log_commit(j)
        :: else
        fi
    }
    skip
}

inline post(r) {
    row[r].fate = committed; row[r].is_unlogged = 1;
    balance = balance + row[r].change;
    assert(balance >= 0);
    release(r)
}

/* A section of two rows, or of one if the second does not fit with ease. */
inline section(one, other) {
    catch_up();
    weigh();
    if
    :: -one <= least || one > 0 ->
        first = least;
        prepare(one, packed);
        weigh();
#ifdef RULES_BEFORE_CLAIMING
        least = first;
#endif
        if
        :: count < ROWS && (-other <= least || other > 0) -> prepare(other, packed)
        :: else
        fi
    :: else
    fi
}

/* A debit that comes by itself. */
inline single(amount) {
    catch_up();
    weigh();
    credit = ROWS;
    for (i : 0 .. ROWS - 1) { credit = (row[i].kept != 0 && row[i].change > 0 && !has_failed_over -> i : credit) }
    for (i : 0 .. ROWS - 1) { credit = (row[i].rides == credit + 1 -> ROWS : credit) }
    if
    :: amount <= least -> prepare(-amount, unpacked)
    /* A decline must be earned. */
    :: amount > most -> assert(amount > truly_most)
    :: amount == least + 1 && amount <= most && credit < ROWS ->
        contend();
        row[count].rides = credit + 1; row[count].is_drawn = 1;
#ifdef RIDE_MISSES_PACKED_CREDIT
        row[count].waits = (row[credit].form == unpacked); row[count].is_void = !row[count].waits;
#else
        row[count].waits = 1;
#endif
        prepare(-amount, unpacked)
    /* It waits, which here is to come again. */
    :: else -> contend()
    fi
}

inline fail_over() {
    has_failed_over = 1; is_contended = 0; debit_sum = 0; credit_sum = 0; balance = logged_balance;
    for (j : 0 .. ROWS - 1) {
        row[j].claim = 0; row[j].is_drawn = 0; row[j].is_unlogged = 0;
        row[j].kept = (row[j].form != 0 -> unpacked : 0);
        if
#ifdef SUCCESSOR_SKIPS_SECTIONS
        :: row[j].form == unpacked -> make_claim(j)
#else
        :: row[j].form != 0 -> row[j].form = unpacked; make_claim(j)
#endif
        :: else
        fi
    }
    skip
}

/* A read above all stamps so far is answered if escrow knows of no claim. */
inline read() {
    j = 0;
    for (i : 0 .. ROWS - 1) {
#ifdef READ_IGNORES_SECTIONS
        j = j + (row[i].claim != 0 && row[i].kept == unpacked)
#else
        j = j + (row[i].claim != 0)
#endif
    }
    for (i : 0 .. ROWS - 1) { assert(j > 0 || !is_open(i)) }
    /* Nothing is left in the sums then, or the wallet would be wrong for good. */
    assert(j > 0 || debit_sum == 0 && credit_sum == 0)
}

#define may_commit(r) (row[r].kept != 0 && row[r].fate != aborted \
    && (row[r].rides == 0 || row[row[r].rides - 1].fate == committed && row[row[r].rides - 1].kept == 0))

active [ROWS] proctype ending() {
end:
    do
    :: d_step { may_commit(_pid) -> catch_up(); post(_pid) }
    /* Only a row that its leader has unpacked is aborted. The follower unpacks it then. */
    :: d_step {
        row[_pid].kept == unpacked && row[_pid].fate == 0 ->
        catch_up();
        assert(row[_pid].form != 0);
        row[_pid].fate = aborted; row[_pid].form = 0; row[_pid].waits = 0; row[_pid].is_void = 0;
        tell_riders(_pid);
        release(_pid)
    }
    :: d_step {
        row[_pid].kept == packed ->
        row[_pid].kept = unpacked;
#ifdef UNPACKING_CLAIMS_AGAIN
        make_claim(_pid)
#endif
    }
    :: d_step { row[_pid].form == packed -> row[_pid].form = unpacked }
#ifdef UNPACKED_STAYS_IN_SECTION
    :: d_step { row[_pid].fate == committed && row[_pid].kept == 0 -> catch_up(); post(_pid) }
#endif
    od
}

active proctype leader() {
end:
    do
    :: d_step { count < ROWS -> section(1, 1) }
    :: d_step { count < ROWS -> section(1, -1) }
    :: d_step { count < ROWS -> section(-1, 1) }
    :: d_step { count < ROWS -> section(-1, -1) }
    :: d_step { count < ROWS -> single(1) }
    :: d_step { count < ROWS -> single(2) }
    :: d_step { catch_up() }
    :: d_step { read() }
    :: d_step { !has_failed_over -> fail_over() }
    /* The follower restarts from a checkpoint, which has every open row by itself. */
    :: d_step {
        for (i : 0 .. ROWS - 1) {
#ifdef CHECKPOINT_DROPS_SECTIONS
            row[i].form = (row[i].form == packed -> 0 : row[i].form)
#else
            row[i].form = (row[i].form == packed -> unpacked : row[i].form)
#endif
        }
        skip
    }
    od
}

/*
 * A master whose counter has stood still sets its clock by its peers, with no silence: see clock/src/master/mending.rs.
 *
 * Up to F masters are bad at a time: a counter leaps, which its master takes for a step of its source, or a liar tells
 * each peer any time. Any peer that is far from a master may seem to it to have just leapt, and any may be silent.
 * F + 1 nodes, of which F may be wrong, may tell it their clocks. If all are ahead of it, one peer fewer will do.
 * What must hold: no master that is not bad ever changes its clock, and one that has mended its own is right again.
 *
 * Times are distances from the masters' line. Left out: drift, and the ordinary setting of clocks, which `restart.pml` has.
 */
#ifndef N
#define N 3
#endif
#define F (N / 2)
#ifdef FOLLOWS_LIARS
#define QUORUM F
#else
#define QUORUM (is_proved_behind -> F : F + 1)
#endif
#define SILENT 9
#define each(m) for (m : 0 .. N - 1)

short clock[N], heard[N];
bool is_bad[N], is_proved_behind;
byte bad, me, peer;
hidden short m, n, count, same, time;

active proctype masters() {
    do
    :: atomic {
        select (me : 0 .. N - 1);
        if
        :: !is_bad[me] && bad < F -> bad++; is_bad[me] = true; if :: clock[me] = -1 :: clock[me] = 1 :: skip fi
        :: is_bad[me] && clock[me] == 0 -> bad--; is_bad[me] = false
        :: /* It looks at its peers, all of which it takes to have been near. */
            each (peer) {
                if
                :: heard[peer] = SILENT
                :: peer != me && !is_bad[peer] -> heard[peer] = clock[peer]
                :: peer != me && is_bad[peer] -> if :: heard[peer] = -1 :: heard[peer] = 0 :: heard[peer] = 1 fi
                fi
            }
            /* The right node's clock is on the line, and the wrong ones say anything. Any may be silent. */
            if
#ifdef WRONG_NODES_ALONE
            :: is_proved_behind = true
#endif
            :: clock[me] < 0 -> is_proved_behind = true
            :: skip
            fi;
            d_step {
                count = 0; time = SILENT;
                each (m) { count = count + (heard[m] != SILENT && heard[m] != clock[me]) }
                each (m) {
                    same = 0;
                    each (n) { same = same + (heard[n] == heard[m]) }
#ifdef TAKES_ANY_LEAP
                    same = count;
#endif
                    if
                    :: heard[m] != SILENT && heard[m] != clock[me] && same == count && count >= QUORUM -> time = heard[m]
                    :: else
                    fi
                }
                if :: time != SILENT -> assert(is_bad[me] && time == 0); clock[me] = time :: else fi;
                each (m) { heard[m] = 0 }
                skip
            }
        fi;
        me = 0; peer = 0; is_proved_behind = false
    }
    od
}

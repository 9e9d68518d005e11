/*
 * The separate masters of a retired region, which take no epochs: see clock/src/master/retired.rs.
 *
 * Region 0 stays. Region 1 is retired and may return, any number of times. Its masters may run on, cut off or not.
 * Region 0's hear of each epoch late, from their nodes, and then tell region 1's. Region 0 restarts the time at
 * any value after a power cut: with region 1, or alone while it holds that to be retired.
 * What must hold: while region 1 has nodes, and both regions serve, they have one time.
 *
 * Left out: a power cut that also takes region 0's knowledge of the last epoch, which its disks keep.
 */
#define EPOCHS 4
/* An odd epoch retires region 1. */
#define is_retired(epoch) ((epoch) % 2)

/* Zero while it does not serve. */
byte time[2] = 1;
byte epoch, heard;

active proctype world() {
    do
    :: atomic {
        if
        :: epoch < EPOCHS && !is_retired(epoch) -> epoch++
#ifdef RETURNS_AT_ONCE
        :: epoch < EPOCHS && is_retired(epoch) -> epoch++
#else
        /* Its nodes are added only once its masters say that region 0's have told them. */
        :: epoch < EPOCHS && is_retired(epoch) && time[1] == 0 && heard == epoch -> epoch++
#endif
        :: heard < epoch -> heard++
        :: is_retired(heard) -> time[1] = 0
        :: time[0] = 0
        :: time[1] = 0
        :: time[0] == 0 && is_retired(heard) -> if :: time[0] = 1 :: time[0] = 2 fi
        :: time[0] == 0 && time[1] == 0 -> if :: time[0] = 1 :: time[0] = 2 fi
        :: time[0] == 0 && time[1] > 0 && !is_retired(heard) -> time[0] = time[1]
#ifdef SERVES_WHILE_LEFT_OUT
        :: time[1] == 0 && time[0] > 0 -> time[1] = time[0]
#else
        :: time[1] == 0 && time[0] > 0 && !is_retired(heard) -> time[1] = time[0]
#endif
        fi;
        assert(is_retired(epoch) || time[0] == 0 || time[1] == 0 || time[0] == time[1])
    }
    od
}

package check

import (
	"cmp"
	"fmt"
	"math"

	"meridian/checkers/audit/record"
)

// The documents let any one try be refused. One group without a leader, of up to 100, fails more.
const unservedPercentMax = 1

// serves wants each kind of request answered by each node that a fault spared, before it healed.
func (c *checker) serves(requests []*record.Event) {
	type share struct{ sent, unserved int }
	for _, period := range c.serving {
		shares := map[record.Op]*share{record.OpTransfer: {}, record.OpRead: {}}
		var example *record.Event
		for _, e := range requests {
			if e.Start < period.Start || period.Nanos < e.Start || e.Node != period.Node || shares[e.Op] == nil {
				continue
			}
			// Racing operations wait for each other, so they would judge the host's speed.
			if e.Op == record.OpTransfer && e.Transfer.Operation != nil {
				continue
			}
			shares[e.Op].sent++
			if e.Result == record.Refused || e.Result == record.Unknown || period.End < e.End {
				shares[e.Op].unserved++
				example = e
			}
		}
		for op, s := range shares {
			c.reached["requests sent to a majority during a fault"] += uint64(s.sent)
			c.reached["requests sent to a majority during a fault, and not served"] += uint64(s.unserved)
			c.require(Serves, s.sent > 0 && 100*s.unserved <= unservedPercentMax*s.sent, period,
				[]any{fmt.Sprintf("%s: %d of %d not served", op, s.unserved, s.sent), example})
		}
	}
}

// waits judges each patient transfer that was first sent while a fault lasted, if its time ran out before
// the healing. So no answer counts that needed the healing.
func (c *checker) waits(requests []*record.Event) {
	type wait struct {
		first *record.Event
		ended int64
	}
	waits := map[record.Identity]*wait{}
	for _, e := range requests {
		if !e.Patient {
			continue
		}
		w := cmp.Or(waits[e.Transfer.Identity], &wait{e, math.MaxInt64})
		if waits[e.Transfer.Identity] = w; e.Start < w.first.Start {
			w.first = e
		}
		if e.Result.IsOutcome() {
			w.ended = min(w.ended, e.End)
		}
	}
	for _, period := range c.pauses {
		judged, longest := 0, "ms was the longest wait in "+period.Detail
		for _, w := range waits {
			if sent := w.first.Start; w.first.Node == period.Node && period.Start <= sent && sent+period.Nanos <= period.End {
				judged++
				waited := min(w.ended, period.End+1) - sent
				c.reached[longest] = max(c.reached[longest], uint64(waited/1e6))
				c.require(Pauses, waited <= period.Nanos, w.first, fmt.Sprintf("a wait of %d ms or more", waited/1e6))
			}
		}
		c.require(Pauses, judged > 0, period, "the node took no patient transfer")
	}
}

// minority lets no node that is cut off tell an outcome whose first cause was sent after the cut.
func (c *checker) minority(s *story, first *record.Event) {
	for _, cut := range c.cutOff {
		if first.Start < cut.Start || cut.End < first.Start {
			continue
		}
		for _, e := range s.tries {
			c.require(Minority, e.Node != cut.Node || cut.End < e.End || !e.Result.IsOutcome(), e, cut)
		}
	}
}

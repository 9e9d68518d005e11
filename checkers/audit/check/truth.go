package check

import "meridian/checkers/audit/record"

// truth bounds the ledger's time at each reading of the recorder's clock. The two are equal, but while the masters
// absorb a step of their sources. Which of two events came first is always told by the recorder's clock alone, so
// no rule of order loses anything meanwhile.
type truth struct {
	steps []*record.Event
}

func newTruth(events []*record.Event) (t truth) {
	for _, e := range events {
		if e.Op == record.OpStep {
			t.steps = append(t.steps, e)
		}
	}
	return t
}

func (t truth) earliest(at int64) int64 { low, _ := t.offsets(at); return at + low }
func (t truth) latest(at int64) int64   { _, high := t.offsets(at); return at + high }

func (t truth) offsets(at int64) (low, high int64) {
	for _, step := range t.steps {
		if step.Start <= at && at <= step.End {
			low, high = low+min(0, step.Nanos), high+max(0, step.Nanos)
		}
	}
	return low, high
}

// tally shows how much of the record was held against true time less than exactly.
func (t truth) tally(requests []*record.Event, reached map[string]uint64) {
	for _, e := range requests {
		if low, high := t.offsets(e.Start); low != high {
			reached["tries made while true time was in doubt"]++
		}
	}
}

package load

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian/checkers/audit/client"
	"meridian/checkers/audit/record"
)

// A healed cluster that does not answer for this long has failed the audit.
const settlePatience = 2 * time.Minute

// Settle is for when the faults are over. It gets an outcome for every transfer in doubt, asks again
// about those that the journal will not show, and records the journal that all is checked against.
func (l *Load) Settle() error {
	err := l.settleLedger()
	until := l.cluster.Now()
	for _, consumer := range l.consumers {
		err = errors.Join(err, consumer.Finish(until, settlePatience))
	}
	return err
}

func (l *Load) settleLedger() error {
	var opening errgroup.Group
	opening.SetLimit(200)
	for _, open := range l.opens {
		opening.Go(func() error { _, err := l.insist(open, nil); return err })
	}
	if err := opening.Wait(); err != nil {
		return err
	}
	var again []*intent
	for n, i := range l.intents {
		if i.refused.Load() && !i.final.Load() && !i.doubted.Load() && chance(0.05) {
			l.send(record.Event{Op: record.OpLookup, Transfer: i.Transfer}, false, nil)
		}
		if i.declined.Load() || (i.doubted.Load() && !i.final.Load()) || (i.final.Load() && (n%20 == 0 || l.Lossy.Load())) {
			i.final.Store(false)
			i.orphaned.Store(false)
			again = append(again, i)
		}
	}
	if err := l.resend(again); err != nil {
		return err
	}
	if !l.Earlier.Load() {
		if _, err := l.insist(record.Event{Op: record.OpNames}, nil); err != nil {
			return err
		}
	}
	if _, err := l.insist(record.Event{Op: record.OpJournal, Closing: true}, nil); err != nil {
		return err
	}
	if l.Lossy.Load() {
		if _, err := l.insist(record.Event{Op: record.OpPostings}, nil); err != nil {
			return err
		}
	}
	for _, node := range l.cluster.Nodes() {
		if node.Connected() {
			if _, err := l.insist(record.Event{Op: record.OpAudit, Listing: true}, node); err != nil {
				return err
			}
		}
	}
	_, err := l.insist(record.Event{Op: record.OpStatement, Wallets: []uint64{issuer}}, nil)
	return err
}

func (l *Load) resend(open []*intent) error {
	for progress := time.Now(); len(open) > 0; {
		if time.Since(progress) > settlePatience {
			return fmt.Errorf("%d transfers got no outcome, such as %+v", len(open), *open[0].Transfer)
		}
		round := open[:min(len(open), 2000)]
		open = open[len(round):]
		for _, i := range round {
			l.try(i, true, 0)
		}
		l.underWay.Wait()
		for _, i := range round {
			// A latecomer that nobody came to open makes its transfers invalid for good.
			unopened := func(leg record.Leg) bool {
				return leg.Wallet >= lateFirst+l.latecomers.Load() && leg.Wallet < 2*lateFirst
			}
			if i.final.Load() || i.orphaned.Load() || slices.ContainsFunc(i.Legs, unopened) {
				progress = time.Now()
			} else {
				open = append(open, i)
			}
		}
		time.Sleep(5 * time.Millisecond)
	}
	return nil
}

// insist tries until it has an answer, on the given node or else on any.
func (l *Load) insist(request record.Event, only *client.Node) (*record.Event, error) {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		node := only
		if node == nil {
			node = l.cluster.Any()
		}
		e := node.Try(request)
		if e.Result == record.OK || e.Result == record.Invalid {
			return e, nil
		}
		if time.Since(began) > settlePatience {
			return nil, fmt.Errorf("%s on %s is still %s: %s", e.Op, e.Node, e.Result, e.Detail)
		}
	}
}

// Sample gives up to 40 identities of each kind: without an outcome, half applied, and the rest.
func (l *Load) Sample() (all []record.Identity) {
	counts := map[[2]bool]int{}
	for _, n := range rand.Perm(len(l.intents)) {
		i := l.intents[n]
		kind := [2]bool{i.final.Load(), i.halfApplied.Load()}
		if counts[kind]++; counts[kind] <= 40 {
			all = append(all, i.Identity)
		}
	}
	return all
}

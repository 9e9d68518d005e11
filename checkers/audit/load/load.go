// Package load sends every kind of request to every node, and then settles what is in doubt.
//
// The load is open: a node that has stopped answering goes on getting requests, so that on waking
// it finds some that were sent after others had moved on without it.
package load

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"meridian/checkers/audit/client"
	"meridian/checkers/audit/record"
)

const (
	callsMax     = 20000 // Unary calls and long answers under way.
	hotPerSecond = 400
	surgeFactor  = 10
	// These go to any node the moment that an outcome is told, when its followers may not know of it.
	promptLookupsPerSecond = 200
)

// An intent is one content for one identity, with what its tries have shown so far.
type intent struct {
	*record.Transfer
	aimed                             bool // Most of its tries go to the leader of its owner.
	doubted, declined, refused, final atomic.Bool
	halfApplied                       atomic.Bool
	orphaned                          atomic.Bool // Its last try found no hold or original.
}

// Rates are of new transfers a second, and add up.
type Rates struct {
	General float64 // Half as many reads go with them.
	Aimed   float64 // See aimed.go.
	Crowded float64 // See crowded.go. Twice as many reads go with them.
	Ballast float64
}

// Dials are how an episode steers the load.
type Dials struct {
	Surge     atomic.Bool   // Multiplies the rate on the streams while it is set.
	Patient   atomic.Bool   // Adds patient transfers while it is set.
	Lossy     atomic.Bool   // A write-off has lost transfers, so "half applied" is an answer.
	Earlier   atomic.Bool   // The release before is serving, which lacks all of features.go.
	Favourite atomic.Uint64 // The wallet that the crowded load pays and reads. It may be counted up.
}

type Load struct {
	Dials
	cluster   *client.Cluster
	rates     Rates
	founded   int64
	consumers []*client.Consumer

	lastStamp  atomic.Int64
	latecomers atomic.Uint64
	newNames   atomic.Uint64
	named      atomic.Pointer[[]uint64] // The wallets of the named cards, once they are open.
	calls      chan struct{}
	underWay   sync.WaitGroup

	mutex     sync.Mutex
	intents   []*intent
	opens     []record.Event
	exchanges map[*client.Node]*client.Exchange
}

// New opens the wallets.
func New(cluster *client.Cluster, rates Rates) (*Load, error) {
	l := &Load{cluster: cluster, rates: rates, calls: make(chan struct{}, callsMax), exchanges: map[*client.Node]*client.Exchange{}}
	opens := append(founding(), operationsFounding()...)
	if rates.Aimed > 0 {
		opens = append(opens, aimedFounding()...)
	}
	if rates.Crowded > 0 {
		opens = append(opens, crowdedFounding()...)
	}
	l.Favourite.Store(popularFirst)
	for _, open := range opens {
		opened, err := l.insist(open, nil)
		if err != nil {
			return nil, err
		}
		l.founded = max(l.founded, opened.TS)
	}
	l.lastStamp.Store(l.founded + 1)
	l.transfer(false)
	return l, nil
}

// Inherit takes up the transfers of an earlier run on this ledger that had an outcome, to resend them and look them up.
func (l *Load) Inherit(earlier []*record.Event) {
	for _, e := range earlier {
		if e.Op == record.OpTransfer && e.Result.IsOutcome() {
			i := l.intend(e.Transfer, false)
			i.final.Store(true)
			i.declined.Store(e.Result == record.Declined)
			l.founded = min(l.founded, e.TS)
		} else if e.Op == record.OpLoss {
			l.Lossy.Store(true)
		} else if e.Op == record.OpOpen && e.Expect == "" && e.Terms.Currency == "USD" {
			l.latecomers.Store(max(l.latecomers.Load(), e.Wallets[0]+1-lateFirst))
		}
	}
}

func (l *Load) hotShare() float64 {
	if l.Surge.Load() {
		return 0
	}
	return min(0.3, hotPerSecond/l.rates.General)
}

// Run returns when ctx is done and every request has ended.
func (l *Load) Run(ctx context.Context) {
	var senders sync.WaitGroup
	if l.rates.Ballast > 0 {
		senders.Go(func() { l.cluster.Ballast(ctx, l.rates.Ballast, crowdFirst, crowdWallets) })
	} else {
		// The feed would hold the ballast's declines, which are not recorded.
		l.consumers = []*client.Consumer{l.cluster.Consume(0, 1), l.cluster.Consume(0, 2), l.cluster.Consume(1, 2)}
	}
	every := func(perSecond float64, surges bool, send func()) {
		senders.Go(func() {
			for owed, last := 0.0, time.Now(); ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				seconds := min(time.Since(last).Seconds(), 0.1)
				if last = time.Now(); surges && l.Surge.Load() {
					seconds *= surgeFactor
				}
				for owed += perSecond * seconds; owed >= 1; owed-- {
					send()
				}
			}
		})
	}
	every(l.rates.General, true, func() { l.transfer(true) })
	every(l.rates.General/2, false, func() { l.send(l.newRead(), true, nil) })
	every(l.rates.General/50, false, func() { l.try(l.anIntent(chance(0.5)), true, 0) })
	every(200, false, func() { l.transfer(false) })
	every(200, false, func() { l.send(l.newRead(), false, nil) })
	every(200, false, func() { l.send(record.Event{Op: record.OpNow}, false, nil) })
	every(200, false, func() {
		l.send(record.Event{Op: record.OpLookup, Transfer: l.anIntent(chance(0.7)).Transfer}, false, nil)
	})
	every(20, false, func() { l.send(l.newPeriod(record.OpStatement, 200*time.Millisecond), false, l.resume) })
	every(4, false, func() { l.send(l.newPeriod(record.OpJournal, 40*time.Millisecond), false, l.resume) })
	every(racesPerSecond, false, l.race)
	every(30, false, l.readCards)
	senders.Go(func() { l.runFeatures(ctx, every) })
	every(50, false, l.readSettled)
	every(4, false, l.audit)
	every(2, false, l.auditTogether)
	every(10, false, l.openLatecomer)
	every(10, false, l.misbehave)
	every(200, false, l.payPatiently)
	every(2, false, func() { _ = l.cluster.Refresh() }) // A failure is mended by the next.
	if l.rates.Aimed > 0 {
		every(l.rates.Aimed/2, true, l.payPlainly)
		every(l.rates.Aimed/2/transfersInARound, false, l.passMoneyRound)
		every(l.rates.Aimed/10, false, l.readCircle)
		every(20, false, l.misbehaveAtLeader)
	}
	if l.rates.Crowded > 0 {
		every(0.6*l.rates.Crowded, false, l.payFavourite)
		every(0.3*l.rates.Crowded, false, l.squeezeThin)
		every(0.1*l.rates.Crowded, false, l.stirSleepers)
		every(2*l.rates.Crowded/readsInBurst, false, l.readFavourite)
	}
	if l.rates.Aimed+l.rates.Crowded > 0 {
		every(10, false, l.cluster.AskRoutes)
	}
	senders.Wait()
	l.underWay.Wait()
}

// send makes one try on any node, unless too many are under way. It calls done if it made it.
func (l *Load) send(e record.Event, streamed bool, done func(*record.Event)) {
	l.sendTo(l.cluster.Any(), e, streamed, done)
}

func (l *Load) sendTo(node *client.Node, e record.Event, streamed bool, done func(*record.Event)) {
	if !node.Connected() {
		return
	}
	l.embellish(&e, streamed)
	l.underWay.Add(1)
	finish := func(answer *record.Event) {
		if answer != nil && done != nil {
			done(answer)
		}
		l.underWay.Done()
	}
	if streamed && !client.NeedsOperator(e) {
		if !l.exchange(node).Try(e, finish) {
			finish(nil)
		}
		return
	}
	select {
	case l.calls <- struct{}{}:
		go func() {
			answer := node.Try(e)
			<-l.calls
			finish(answer)
		}()
	default:
		finish(nil)
	}
}

func (l *Load) exchange(node *client.Node) *client.Exchange {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.exchanges[node] == nil {
		l.exchanges[node] = node.OpenExchange(client.Payer)
	}
	return l.exchanges[node]
}

func (l *Load) intend(t *record.Transfer, aimed bool) *intent {
	return l.list(&intent{Transfer: t, aimed: aimed})
}

func (l *Load) list(i *intent) *intent {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.intents = append(l.intents, i)
	return i
}

func (l *Load) anIntent(recent bool) *intent {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	reach := len(l.intents)
	if recent {
		reach = min(reach, 4<<rand.N(12))
	}
	return l.intents[len(l.intents)-1-rand.N(reach)]
}

func (l *Load) transfer(streamed bool) { l.offer(l.newTransfer(), streamed, false) }

// offer sends a new transfer, at times racing a copy or a rival through another node.
func (l *Load) offer(t *record.Transfer, streamed, aimed bool) {
	l.label(t)
	first := l.intend(t, aimed)
	l.try(first, streamed, 2)
	if chance(0.05) {
		l.try(first, true, 0)
	}
	if chance(0.02) {
		l.try(l.intend(rival(first.Transfer), aimed), true, 1)
	}
	if chance(0.01) {
		l.try(l.intend(rival(l.anIntent(chance(0.5)).Transfer), aimed), true, 0)
	}
}

// try gives up on many failures, so that a refusal which had an effect is not covered by a retry.
func (l *Load) try(i *intent, streamed bool, retries int) {
	node := l.cluster.Any()
	if i.aimed && chance(0.9) {
		node = l.cluster.LeaderOf(i.Owner)
	}
	l.sendTo(node, record.Event{Op: record.OpTransfer, Transfer: i.Transfer}, streamed, func(e *record.Event) {
		i.orphaned.Store(e.LacksOriginal())
		switch e.Result {
		case record.Confirmed, record.Declined, record.Conflict:
			i.final.Store(true)
			i.declined.Store(e.Result == record.Declined)
			if e.Result == record.Confirmed {
				l.lastStamp.Store(max(e.TS, l.founded+1))
			}
			if chance(min(0.2, promptLookupsPerSecond/(l.rates.General+l.rates.Aimed+l.rates.Crowded))) {
				l.send(record.Event{Op: record.OpLookup, Transfer: i.Transfer}, false, nil)
			}
			return
		case record.Unknown:
			i.doubted.Store(true)
			if e.IsHalfApplied() && l.Lossy.Load() {
				i.final.Store(true)
				i.halfApplied.Store(true)
				l.send(record.Event{Op: record.OpLookup, Transfer: i.Transfer}, false, nil)
			}
		default:
			i.refused.Store(true)
		}
		if retries > 0 && chance(0.4) {
			l.try(i, streamed, retries-1)
		}
	})
}

// payPatiently sends a transfer to one node until it has an outcome, which shows how long a fault makes callers wait.
func (l *Load) payPatiently() {
	if !l.Patient.Load() {
		return
	}
	// No rival picks it, since it is listed only at the end, so a conflict cannot end its wait.
	node, i := l.cluster.Any(), &intent{Transfer: among(distinct(2, crowd))}
	i.doubted.Store(true)
	l.underWay.Go(func() {
		defer l.list(i)
		for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(20 * time.Millisecond) {
			if e := node.Try(record.Event{Op: record.OpTransfer, Transfer: i.Transfer, Patient: true}); e.Result.IsOutcome() {
				i.final.Store(true)
				i.declined.Store(e.Result == record.Declined)
				return
			}
		}
	})
}

// resume asks any node for the rest of a long answer, as if it had been cut at some row.
func (l *Load) resume(e *record.Event) {
	rest := record.Event{Op: e.Op, Wallets: e.Wallets, At: record.AtTimestamp, Nanos: e.TS}
	switch {
	case len(e.Lines) > 0:
		rest.After = e.Lines[rand.N(len(e.Lines))].Position
	case len(e.Commits) > 0:
		rest.After = e.Commits[rand.N(len(e.Commits))].Position()
	default:
		return
	}
	l.send(rest, false, nil)
}

func (l *Load) audit() {
	e := l.snapshot(record.OpAudit)
	// With the sleepers a list is fifty times as long.
	e.Listing = chance(0.5) && (l.rates.Crowded == 0 || chance(0.02))
	l.send(e, false, nil)
}

// auditTogether has strong audits of the totals reach one node while it scans for an earlier one.
// They may share a scan, but only one that began after they came.
func (l *Load) auditTogether() {
	node := l.cluster.Any()
	for range 6 {
		l.underWay.Go(func() {
			time.Sleep(rand.N(10 * time.Millisecond))
			node.Try(record.Event{Op: record.OpAudit})
		})
	}
}

// openLatecomer races two openings of one wallet, on the same terms or not.
func (l *Load) openLatecomer() {
	wallet := lateFirst + l.latecomers.Add(1) - 1
	for range 2 {
		terms := record.Terms{Currency: "USD", Opening: 100 + rand.N[int64](2)}
		l.open(record.Event{Op: record.OpOpen, Wallets: []uint64{wallet}, Terms: terms})
	}
}

// open makes one try, and leaves the rest to Settle.
func (l *Load) open(e record.Event) {
	l.mutex.Lock()
	l.opens = append(l.opens, e)
	l.mutex.Unlock()
	l.send(e, false, nil)
}

// misbehave sends something that must be turned away and leave no trace.
func (l *Load) misbehave() {
	t := among(distinct(2, crowd))
	if chance(0.6) {
		l.send(spoil(t), chance(0.5), func(*record.Event) { l.try(l.intend(t, false), true, 0) })
		return
	}
	trespasses := []struct {
		role    client.Role
		request record.Event
	}{
		{client.Auditor, record.Event{Op: record.OpTransfer, Transfer: t}},
		{client.Nobody, record.Event{Op: record.OpTransfer, Transfer: t}},
		{client.Payer, record.Event{Op: record.OpOpen, Wallets: []uint64{neverOpened}, Terms: record.Terms{Currency: "EUR"}}},
		{client.Payer, record.Event{Op: record.OpAdmin}},
		{client.Nobody, record.Event{Op: record.OpRead, Wallets: []uint64{merchant}}},
		{client.Nobody, record.Event{Op: record.OpAudit}},
	}
	trespass := trespasses[rand.N(len(trespasses))]
	trespass.request.Expect = "denied"
	l.underWay.Go(func() { l.cluster.Any().TryAs(trespass.role, trespass.request) })
}

package faults

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"meridian/checkers/audit/client"
	"meridian/checkers/audit/load"
	"meridian/checkers/audit/record"
)

var credentials = []episode{
	{"limited-debits", (*scene).limitedDebits},
	{"token-expires", (*scene).tokenExpires},
	{"tokens-end-slow-disks", func(s *scene) {
		for _, m := range s.nodes {
			s.fault(m, "slow-disk", "100ms")
			defer s.fault(m, "heal")
		}
		s.tokensEnd(func() {}, func() {})
	}},
	{"tokens-end-cut-off", func(s *scene) { s.tokensEnd(func() { s.isolate(s.a) }, func() { s.reconnect(s.a) }) }},
	{"tokens-end-killed", func(s *scene) { s.tokensEnd(func() { s.kill(s.a) }, func() { s.start(s.a) }) }},
	{"tokens-end-stopped", func(s *scene) {
		s.tokensEnd(func() { s.signal(s.a, syscall.SIGSTOP) }, func() { s.signal(s.a, syscall.SIGCONT) })
	}},
	{"new-authority", func(s *scene) {
		from := s.cluster.Now()
		s.replaceAuthority(func() {})
		to := s.cluster.Now()
		time.Sleep(answerTime)
		s.noteServing(from, to)
		// Only new connections show that the new keys fit.
		s.kill(s.nodes...)
		s.start(s.nodes...)
	}},
	{"new-authority-restarts", func(s *scene) {
		s.replaceAuthority(func() { s.kill(s.a); s.start(s.a); s.meridian("status", "--wait", "whole") })
	}},
}

func (s *scene) addPayer(flags ...string) (secret client.Role, name string) {
	name = fmt.Sprint("payer-", s.random.Uint32())
	path := filepath.Join(filepath.Dir(s.cluster.Path), name)
	s.meridian(append([]string{"token", "add", name, "--role", "payer", "--out", path}, flags...)...)
	return client.Role(strings.TrimSpace(string(s.read(path)))), name
}

// keepAsking calls ask after each gap for each node and a stream to it, until it is stopped.
func (s *scene) keepAsking(role client.Role, gap time.Duration, ask func(*client.Node, *client.Exchange)) (stop func()) {
	var askers sync.WaitGroup
	over := make(chan struct{})
	for _, m := range s.nodes {
		node, stream := s.node(m), s.node(m).OpenExchange(role)
		askers.Go(func() {
			defer stream.Close()
			for {
				select {
				case <-over:
					return
				case <-time.After(gap):
					askers.Go(func() { ask(node, stream) })
				}
			}
		})
	}
	return func() { close(over); askers.Wait() }
}

// asking calls ask 50 times a second for each node, while a is cut off and b restarts.
func (s *scene) asking(role client.Role, ask func(*client.Node, *client.Exchange)) {
	defer s.keepAsking(role, 20*time.Millisecond, ask)()
	s.pause(3, 3)
	s.isolate(s.a)
	s.pause(4, 4)
	s.reconnect(s.a)
	s.kill(s.b)
	s.start(s.b)
	s.pause(4, 4)
}

// limitedDebits tries each way to move money out of a wallet that is not on the token's list, or to use up its ids.
func (s *scene) limitedDebits() {
	payer, _ := s.addPayer("--debits", "1000-1999")
	s.asking(payer, func(node *client.Node, stream *client.Exchange) {
		ours, theirs := 1000+rand.N[uint64](1000), []uint64{999, 2000, 3000 + rand.N[uint64](1000)}[rand.N(3)]
		request := func(from, to uint64, op *record.Operation) record.Event {
			t := load.Between(from, to)
			if t.Operation, t.Owner = op, from; op != nil {
				t.Currency = ""
			}
			return record.Event{Op: record.OpTransfer, Transfer: t}
		}
		hold := &record.Operation{Kind: record.Hold, ExpiresAfter: int64(time.Second)}
		paid := node.TryAs(payer, request(ours, theirs, nil)).Transfer
		forbidden := request(theirs, ours, nil)
		way := rand.N(7)
		switch way {
		case 0:
			forbidden = request(theirs, ours, hold)
		case 1:
			forbidden = request(theirs, ours, &record.Operation{Kind: record.Pay, Original: paid.Identity})
		case 2:
			forbidden = request(ours, theirs, &record.Operation{Kind: record.Pay, Privileged: true})
		case 3:
			held := node.Try(request(theirs, ours, hold)).Transfer
			kind := []record.Kind{record.Capture, record.Void}[rand.N(2)]
			forbidden = request(theirs, ours, &record.Operation{Kind: kind, Original: held.Identity})
			if kind == record.Capture && rand.N(2) == 0 {
				forbidden.Transfer.Owner = ours
			} else {
				forbidden.Transfer.Legs = nil
			}
		case 4:
			forbidden.Transfer.Owner = ours
		case 5:
			forbidden = request(ours, theirs, nil)
			forbidden.Transfer.Owner = theirs
		}
		// Under their name the rule on owners would deny a hold or a refund by itself. A draw with no legs can have no other owner.
		if way <= 1 && rand.N(2) == 0 {
			forbidden.Transfer.Owner = ours
		}
		if forbidden.Expect = "denied"; rand.N(2) == 0 || forbidden.Transfer.Does().Privileged {
			node.TryAs(payer, forbidden)
		} else {
			forbidden.Expect = "DEBIT_DENIED"
			stream.Try(forbidden, func(*record.Event) {})
		}
	})
}

// tokenExpires has a token's time end while one node is cut off, and while streams that it opened are open.
func (s *scene) tokenExpires() {
	const life = 6 * time.Second
	added := time.Now()
	payer, _ := s.addPayer("--expires", life.String())
	expired := time.Now().Add(life + time.Second)
	s.asking(payer, func(node *client.Node, stream *client.Exchange) {
		request := func(expect string) record.Event {
			return record.Event{Op: record.OpTransfer, Transfer: load.Between(1000+rand.N[uint64](1000), 11), Expect: expect}
		}
		if time.Since(added) < life/2 {
			stream.Try(request(""), func(*record.Event) {})
			node.TryAs(payer, request(""))
		} else if time.Now().After(expired) {
			stream.Try(request("denied"), func(*record.Event) {})
			node.TryAs(payer, request("denied"))
		}
	})
}

// tokensEnd revokes one token and lets another expire, with transfers under way, during a fault of a.
// None is sent twice, so one that is in the ledger although it was denied cannot hide behind a retry.
func (s *scene) tokensEnd(strike, mend func()) {
	const life = 5 * time.Second
	revoked, name := s.addPayer()
	expiring, _ := s.addPayer("--expires", life.String())
	expired := time.After(life + 2*time.Second)
	var haveEnded atomic.Bool
	pay := func(payer client.Role) func(*client.Node, *client.Exchange) {
		return func(node *client.Node, stream *client.Exchange) {
			request := func() record.Event {
				e := record.Event{Op: record.OpTransfer, Transfer: load.Between(1000+rand.N[uint64](1000), 11), Ending: true}
				// A node that was away may not have heard yet.
				if haveEnded.Load() && node.Name != s.a.Name {
					e.Expect = "denied"
				}
				return e
			}
			stream.Try(request(), func(*record.Event) {})
			node.TryAs(payer, request())
		}
	}
	for _, payer := range []client.Role{revoked, expiring} {
		defer s.keepAsking(payer, 5*time.Millisecond, pay(payer))()
	}
	s.pause(1, 3)
	strike()
	s.meridian("token", "revoke", name)
	s.pause(1, 1)
	<-expired
	haveEnded.Store(true)
	mend()
	s.pause(3, 3)
}

// replaceAuthority follows credentials.md. All nodes read one folder of secrets, so nothing is copied.
func (s *scene) replaceAuthority(afterEachStep func()) {
	for _, step := range []string{"new-authority", "renew", "drop-old-authorities"} {
		s.meridian("cert", step)
		must(s.cluster.ReadAuthorities())
		afterEachStep()
		s.pause(3, 3)
	}
}

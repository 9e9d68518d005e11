package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"sort"

	"github.com/anishathalye/porcupine"
)

const never = math.MaxInt64

type line struct {
	Op       string
	Wallets  json.RawMessage // A count in the setup line, a list in a read.
	Balance  int64
	Since    *int64
	Part     json.RawMessage
	ID       big.Int
	Owner    int64
	Legs     [][2]int64
	AgoUs    *int64 `json:"ago_us"`
	Start    int64
	End      int64
	Outcome  string
	Ts       int64
	Balances []int64
	Total    int64
	read     []int64
}

type history struct {
	wallets int
	balance int64
	lines   []*line
}

func parse(input io.Reader) (*history, error) {
	parsed := &history{}
	for decoder := json.NewDecoder(input); decoder.More(); {
		next := &line{}
		err := decoder.Decode(next)
		if err == nil {
			err = parsed.add(next)
		}
		if err != nil {
			return nil, fmt.Errorf("after %d requests: %w", len(parsed.lines), err)
		}
	}
	if parsed.wallets <= 0 {
		return nil, errors.New("there is no setup line")
	}
	return parsed, nil
}

func (h *history) add(next *line) error {
	if next.Op == "setup" {
		if next.Since != nil || next.Part != nil {
			return errors.New("this checker needs one whole history of a fresh ledger")
		}
		h.balance = next.Balance
		return json.Unmarshal(next.Wallets, &h.wallets)
	}
	h.lines = append(h.lines, next)
	sort.Slice(next.Legs, func(i, j int) bool { return next.Legs[i][0] < next.Legs[j][0] })
	for _, leg := range next.Legs {
		if next.Owner == 0 && leg[1] < 0 {
			next.Owner = leg[0]
		}
	}
	if next.Op == "read" {
		return json.Unmarshal(next.Wallets, &next.read)
	}
	return nil
}

func (l *line) isFreshRead() bool {
	return l.Outcome == "ok" && l.AgoUs == nil
}

func (l *line) precedes(other *line) bool {
	switch {
	case l.Ts != other.Ts:
		return l.Ts < other.Ts
	case l.Op != "transfer" || other.Op != "transfer":
		return l.Op == "transfer"
	case l.Owner != other.Owner:
		return l.Owner < other.Owner
	}
	return l.ID.Cmp(&other.ID) < 0
}

// operations leaves out what has no effect and claims no freshness. All copies of a transfer make
// one operation, from the first being sent to the first outcome arriving.
func (h *history) operations() ([]porcupine.Operation, error) {
	var operations []porcupine.Operation
	copies := map[string]int{}
	decided := map[string]*line{}
	for _, l := range h.lines {
		if l.isFreshRead() {
			operations = append(operations, porcupine.Operation{Input: l, Call: l.Start, Return: l.End})
		}
		if l.Op != "transfer" || l.Outcome == "refused" || l.Outcome == "conflict" {
			continue
		}
		identity := fmt.Sprint(l.Owner, "/", &l.ID)
		key := fmt.Sprint(identity, l.Legs)
		if _, seen := copies[key]; !seen {
			copies[key] = len(operations)
			operations = append(operations, porcupine.Operation{Input: l, Call: l.Start, Return: never})
		}
		operation := &operations[copies[key]]
		if l.Start < operation.Call {
			operation.Call = l.Start
		}
		if l.Outcome == "unknown" {
			continue
		}
		if first := decided[identity]; first != nil && (first.Outcome != l.Outcome || operation.Return == never) {
			return nil, fmt.Errorf("transfer %s has two outcomes", identity)
		}
		decided[identity] = l
		if l.End < operation.Return {
			operation.Input, operation.Return = l, l.End
		}
	}
	return operations, nil
}

// plantStaleRead makes a read miss a transfer that was confirmed before it began. The read overlaps
// no transfer, so it has only one legal answer. It is the earliest such, because to refute it the
// search must try every order of all that came before, and of nothing after.
func (h *history) plantStaleRead() bool {
	operations, err := h.operations()
	if err != nil {
		return false
	}
	sort.Slice(operations, func(i, j int) bool { return operations[i].Call < operations[j].Call })
	for _, operation := range operations {
		if read := operation.Input.(*line); read.Op == "read" && read.miss(lastBefore(read, operations)) {
			return true
		}
	}
	return false
}

// lastBefore gives the last transfer confirmed before the read, or nil if any transfer overlaps it.
func lastBefore(read *line, operations []porcupine.Operation) (last *line) {
	for _, operation := range operations {
		transfer := operation.Input.(*line)
		if transfer.Op != "transfer" || operation.Call > read.End {
			continue
		}
		if operation.Return >= read.Start {
			return nil
		}
		if transfer.Outcome == "confirmed" && (last == nil || last.precedes(transfer)) {
			last = transfer
		}
	}
	return last
}

// miss takes the transfer out of the read's balances, and tells whether that changed any.
func (l *line) miss(transfer *line) (changed bool) {
	if transfer == nil {
		return false
	}
	for i, wallet := range l.read {
		for _, leg := range transfer.Legs {
			if leg[0] == wallet && leg[1] != 0 {
				l.Balances[i] -= leg[1]
				changed = true
			}
		}
	}
	return changed
}

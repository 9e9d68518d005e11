package main

import (
	"math"
	"reflect"
	"sort"

	"github.com/anishathalye/porcupine"
)

// ledger is the whole specification. Its state is the balances, indexed by wallet.
func ledger(wallets int, balance int64) porcupine.Model {
	return porcupine.Model{
		Init: func() interface{} {
			balances := make([]int64, wallets+1)
			for wallet := 1; wallet <= wallets; wallet++ {
				balances[wallet] = balance
			}
			return balances
		},
		Step: func(state, input, _ interface{}) (bool, interface{}) {
			return step(state.([]int64), input.(*line))
		},
		Equal: reflect.DeepEqual,
	}
}

func step(balances []int64, request *line) (bool, []int64) {
	switch request.Op {
	case "read":
		var held []int64
		for _, wallet := range request.read {
			if wallet < 1 || wallet >= int64(len(balances)) {
				return false, balances
			}
			held = append(held, balances[wallet])
		}
		return len(held)+len(request.Balances) == 0 || reflect.DeepEqual(held, request.Balances), balances
	case "audit":
		return sum(balances) == request.Total, balances
	}
	after, affordable := append([]int64(nil), balances...), true
	for _, leg := range request.Legs {
		if leg[0] < 1 || leg[0] >= int64(len(balances)) {
			return request.Outcome == "unknown", balances
		}
		after[leg[0]] += leg[1]
		affordable = affordable && after[leg[0]] >= 0
	}
	// An unknown transfer never returns, so placing it last stands for its never having happened.
	if !affordable || sum(after) != sum(balances) {
		return request.Outcome != "confirmed", balances
	}
	return request.Outcome != "declined", after
}

func sum(balances []int64) (total int64) {
	for _, balance := range balances {
		total += balance
	}
	return total
}

// narrowed shrinks each answered operation to one instant within its own call and return, in the
// order of the timestamps. Shrinking only rules orders out, so wrong timestamps can make a good
// history fail this way, but never a bad one pass.
func narrowed(operations []porcupine.Operation) []porcupine.Operation {
	operations = append([]porcupine.Operation(nil), operations...)
	sort.SliceStable(operations, func(i, j int) bool {
		return operations[i].Input.(*line).precedes(operations[j].Input.(*line))
	})
	instant := int64(math.MinInt64)
	for i := range operations {
		operation := &operations[i]
		if operation.Return == never {
			continue
		}
		if instant++; instant < operation.Call {
			instant = operation.Call
		}
		if instant <= operation.Return {
			operation.Call, operation.Return = instant, instant
		}
	}
	return operations
}

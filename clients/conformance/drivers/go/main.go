// The Go client's driver: see ../../README.md.
package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"math/big"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	meridian "meridian.example/meridian/clients/go"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func signed(word string) int64 { return must(strconv.ParseInt(word, 10, 64)) }

func unsigned(word string) uint64 { return must(strconv.ParseUint(word, 10, 64)) }

func id(word string) (id meridian.ID) {
	number, _ := new(big.Int).SetString(word, 10)
	number.FillBytes(id[:])
	return id
}

func resultLine(at meridian.Timestamp, err error) []any {
	if declined, is := errors.AsType[*meridian.DeclinedError](err); is {
		return []any{"declined", at, declined.Wallet}
	}
	classes := []error{nil, meridian.ErrConflict, meridian.ErrInvalid, meridian.ErrDenied, meridian.ErrRefused, meridian.ErrUnknown}
	for i, line := range [][]any{{"confirmed", at}, {"conflict"}, {"invalid"}, {"denied"}, {"refused"}, {"unknown"}} {
		if errors.Is(err, classes[i]) {
			return line
		}
	}
	return []any{err}
}

func period(after []string) meridian.Period {
	return meridian.Period{After: meridian.Cursor(strings.Join(after, ""))}
}

func eventWords(event meridian.Event) []any {
	if event.Decided != nil {
		kinds := map[meridian.State]string{meridian.Confirmed: "commit", meridian.Declined: "decline"}
		return []any{kinds[event.Decided.State], event.Currency, event.Decided.Transfer.ID}
	} else if event.Opened != nil {
		return []any{"open", event.Currency, len(event.Opened.Wallets)}
	}
	return []any{"complete"}
}

func operation(command string, own meridian.ID, first string, rest []string) meridian.Operation {
	if command == "freeze" {
		return meridian.Amendment{ID: own, Wallet: unsigned(first), Status: meridian.Frozen}
	} else if command == "limit" {
		return meridian.Amendment{ID: own, Wallet: unsigned(first), OverdraftLimit: new(signed(rest[0]))}
	}
	if command == "cap" || command == "window" {
		change := meridian.Amendment{ID: own, Wallet: unsigned(first)}
		switch len(rest) {
		case 0:
			change.RemoveLimit = map[string]meridian.Limit{"cap": meridian.LimitOnBalance, "window": meridian.LimitOnDebits}[command]
		case 1:
			change.MaxBalance = new(signed(rest[0]))
		default:
			change.DebitLimit = &meridian.DebitLimit{Amount: signed(rest[0]), Window: time.Duration(signed(rest[1])) * time.Second}
		}
		return change
	}
	var legs []meridian.Leg
	currencies := map[uint64]string{}
	for _, leg := range rest {
		parts := strings.Split(leg+":", ":")
		legs = append(legs, meridian.Leg{Wallet: unsigned(parts[0]), Change: signed(parts[1])})
		currencies[unsigned(parts[0])] = parts[2]
	}
	if command == "pay" {
		return meridian.Transfer{ID: own, Legs: legs}
	} else if command == "hold" {
		return meridian.Hold{ID: own, Legs: legs, ExpiresAfter: time.Duration(signed(first)) * time.Second}
	} else if command == "owned" {
		return meridian.Hold{ID: own, Legs: legs, ExpiresAfter: time.Hour, Owner: new(unsigned(first))}
	} else if command == "until" {
		return meridian.Transfer{ID: own, Legs: legs, Currencies: currencies, ValidUntil: meridian.Timestamp(signed(first))}
	}
	owner, number, _ := strings.Cut(first, ":")
	original := meridian.Identity{Owner: unsigned(owner), ID: id(number)}
	return map[string]meridian.Operation{
		"refund":  meridian.Transfer{ID: own, Legs: legs, Refunds: &original},
		"void":    meridian.Void{ID: own, Hold: original},
		"capture": meridian.Capture{ID: own, Hold: original, Legs: legs},
		"tip":     meridian.Capture{ID: own, Hold: original, Legs: legs, AllowTip: true},
		"replace": meridian.Hold{ID: own, Legs: legs, ExpiresAfter: time.Minute, Replaces: &original},
	}[command]
}

func applied(ctx context.Context, client *meridian.Client, operation meridian.Operation) []any {
	at, err := client.Apply(ctx, operation)
	if declined, is := errors.AsType[*meridian.DeclinedError](err); is {
		return []any{"declined", declined.Reason}
	}
	return resultLine(at, err)
}

// labelled sets the two fields that every kind of operation has.
func labelled(bare meridian.Operation, keys, entries string) meridian.Operation {
	metadata := map[string]string{}
	for entry := range strings.SplitSeq(entries, ",") {
		name, value, _ := strings.Cut(entry, "=")
		metadata[name] = value
	}
	copied := reflect.New(reflect.TypeOf(bare)).Elem()
	copied.Set(reflect.ValueOf(bare))
	copied.FieldByName("Keys").Set(reflect.ValueOf(strings.Split(keys, ",")))
	copied.FieldByName("Metadata").Set(reflect.ValueOf(metadata))
	return copied.Interface().(meridian.Operation)
}

func nameLines[K comparable](named map[K]meridian.NamedWallet, err error) (lines [][]any, _ error) {
	for _, it := range named {
		lines = append(lines, []any{it.Wallet, it.Name, it.Class})
	}
	return lines, err
}

func run(ctx context.Context, client *meridian.Client, command string, args []string) (lines [][]any, err error) {
	switch command {
	case "now":
		now, err := client.Now(ctx)
		return [][]any{{now.Earliest}}, err
	case "open":
		terms := meridian.Terms{Currency: "EUR", Balance: signed(args[2])}
		opened, err := client.OpenWallets(ctx, unsigned(args[0]), unsigned(args[1]), terms)
		return [][]any{{opened.Created}}, err
	case "transfer":
		transfer := meridian.Transfer{ID: id(args[0])}
		for _, leg := range args[1:] {
			wallet, change, _ := strings.Cut(leg, ":")
			transfer.Legs = append(transfer.Legs, meridian.Leg{Wallet: unsigned(wallet), Change: signed(change)})
		}
		return [][]any{resultLine(client.Transfer(ctx, transfer))}, nil
	case "hold", "owned", "capture", "void", "refund", "until", "freeze", "limit", "cap", "window", "replace", "tip":
		return [][]any{applied(ctx, client, operation(command, id(args[0]), args[1], args[2:]))}, nil
	case "bulk":
		var operations []meridian.Operation
		cut := strings.LastIndex(args[3], ":") + 1
		for i := range unsigned(args[0]) {
			first := fmt.Sprint(args[3][:cut], unsigned(args[3][cut:])+i)
			operations = append(operations, operation(args[1], meridian.IDOf(unsigned(args[2])+i), first, args[4:]))
		}
		for _, result := range client.ApplyMany(ctx, operations) {
			lines = append(lines, resultLine(result.Timestamp, result.Err))
		}
	case "labelled":
		var operations []meridian.Operation
		for i := range unsigned(args[0]) {
			bare := operation(args[3], meridian.IDOf(unsigned(args[4])+i), args[5], args[6:])
			operations = append(operations, labelled(bare, args[1], args[2]))
		}
		for _, result := range client.ApplyMany(ctx, operations) {
			lines = append(lines, resultLine(result.Timestamp, result.Err))
		}
	case "find":
		found, at, err := client.Find(ctx, args[0], meridian.Strong())
		for _, it := range found {
			var entries []string
			for name, value := range it.Transfer.Metadata {
				entries = append(entries, name+"="+value)
			}
			slices.Sort(entries)
			lines = append(lines, []any{it.State, it.Transfer.ID, strings.Join(it.Transfer.Keys, ","), strings.Join(entries, ",")})
		}
		return append(lines, []any{at}), err
	case "named":
		wallets, err := client.OpenNamed(ctx, meridian.Terms{Currency: "EUR", Balance: 100}, args[0], args[1:]...)
		for _, wallet := range wallets {
			lines = append(lines, []any{wallet})
		}
		return lines, err
	case "resolve":
		return nameLines(client.Resolve(ctx, args...))
	case "names":
		var wallets []uint64
		for _, wallet := range args {
			wallets = append(wallets, unsigned(wallet))
		}
		return nameLines(client.NamesOf(ctx, wallets...))
	case "details":
		found, err := client.Lookup(ctx, unsigned(args[0]), id(args[1]))
		if found.Details == nil {
			return [][]any{{found.Timestamp}}, err
		}
		for wallet, currency := range found.Details.Currencies {
			lines = append(lines, []any{wallet, currency, found.Details.Held[wallet]})
		}
		lines = append(lines, applied(ctx, client, found.Details.Request))
	case "wallets":
		var wallets []uint64
		for _, wallet := range args {
			wallets = append(wallets, unsigned(wallet))
		}
		states, _, err := client.Wallets(ctx, meridian.Strong(), wallets...)
		for _, w := range states {
			lines = append(lines, []any{w.Currency, w.Posted, w.Held, w.OverdraftLimit, w.Status == meridian.Frozen})
		}
		return lines, err
	case "limits":
		states, _, err := client.Wallets(ctx, meridian.Strong(), unsigned(args[0]))
		for _, w := range states {
			debits := cmp.Or(w.DebitLimit, &meridian.DebitLimit{})
			lines = append(lines, []any{*cmp.Or(w.MaxBalance, new(int64)), debits.Amount, debits.Window.Seconds()})
		}
		return lines, err
	case "holds":
		for row, failed := range client.Holds(ctx, unsigned(args[0]), meridian.Strong()) {
			lines, err = append(lines, []any{row.Hold.Owner, row.Hold.ID, row.Amount, row.ExpiresAt}), failed
		}
	case "many":
		var transfers []meridian.Transfer
		firstID, base := unsigned(args[0]), unsigned(args[2])
		for i := range unsigned(args[1]) {
			legs := []meridian.Leg{{Wallet: base + i%100, Change: -1}, {Wallet: base + i%100 + 100, Change: 1}}
			transfers = append(transfers, meridian.Transfer{ID: meridian.IDOf(firstID + i), Legs: legs})
		}
		for _, result := range client.TransferMany(ctx, transfers) {
			lines = append(lines, resultLine(result.Timestamp, result.Err))
		}
	case "lookup":
		found, err := client.Lookup(ctx, unsigned(args[0]), id(args[1]))
		words := map[meridian.State]int{meridian.Confirmed: 1, meridian.Declined: 2}[found.State] + 1
		return [][]any{[]any{found.State, found.Timestamp, found.DeclinedWallet}[:words]}, err
	case "settled":
		balances, _, err := client.SettledBalances(ctx, unsigned(args[0]))
		for _, b := range balances {
			lines = append(lines, []any{b.Balance, b.DebitsInDoubt, b.CreditsInDoubt})
		}
		return lines, err
	case "balances":
		at := meridian.Strong()
		if args[0] == "leased" {
			at = meridian.Leased()
		} else if args[0] != "0" {
			at = meridian.At(meridian.Timestamp(signed(args[0])))
		}
		var wallets []uint64
		for _, wallet := range args[1:] {
			wallets = append(wallets, unsigned(wallet))
		}
		snapshot, err := client.Balances(ctx, at, wallets...)
		line := []any{snapshot.Timestamp}
		for _, balance := range snapshot.Balances {
			line = append(line, balance)
		}
		return [][]any{line}, err
	case "statement":
		for row, failed := range client.Statement(ctx, unsigned(args[0]), period(args[1:])) {
			lines, err = append(lines, []any{row.Timestamp, row.Owner, row.ID, row.Cursor}), failed
		}
	case "references":
		for row, failed := range client.StatementWithReferences(ctx, unsigned(args[0]), meridian.Period{}) {
			lines, err = append(lines, []any{row.Reference}), failed
		}
	case "lines":
		for row, failed := range client.StatementWithReferences(ctx, unsigned(args[0]), meridian.Period{}) {
			if failed != nil {
				return nil, failed
			}
			it := row.Details
			other, original := cmp.Or(it.Counterparty, new(uint64)), cmp.Or(it.Original, &meridian.Identity{})
			lines = append(lines, []any{it.Kind, *other, it.HeldChange, original.ID})
		}
	case "left":
		left, err := client.Remainder(ctx, unsigned(args[0]), id(args[1]))
		if left == nil {
			return nil, err
		}
		lines = append(lines, []any{cmp.Or(left.HoldState, "none"), *cmp.Or(left.Captured, new(int64))})
		if left.ReplacedBy != nil {
			lines = append(lines, []any{*left.ReplacedBy})
		}
		for _, leg := range left.Legs {
			lines = append(lines, []any{leg.Wallet, leg.Left, leg.Refunded})
		}
	case "journal":
		for row, failed := range client.Journal(ctx, period(args)) {
			if failed != nil {
				return nil, failed
			}
			lines = append(lines, []any{row.Timestamp, *row.Transfer.Owner, row.Transfer.ID, row.Cursor})
		}
	case "newest":
		rows, err := client.NewestPostings(ctx, unsigned(args[0]), int(signed(args[1])), period(args[2:]).After)
		for _, row := range rows {
			lines = append(lines, []any{row.Timestamp, row.Owner, row.ID, row.Cursor, row.Reference})
		}
		return lines, err
	case "feed":
		for event, failed := range client.Feed(ctx, meridian.FeedQuery{
			Partition: uint32(unsigned(args[0])), Partitions: uint32(unsigned(args[1])),
			Until: meridian.Timestamp(signed(args[2])), After: period(args[3:]).After,
		}) {
			lines, err = append(lines, append([]any{event.Timestamp, event.Cursor}, eventWords(event)...)), failed
		}
	case "audit":
		audit, err := client.Audit(ctx, meridian.Strong())
		for _, total := range audit.Totals {
			lines = append(lines, []any{total.Wallets, total.Balance})
		}
		return lines, err
	case "every":
		for row, failed := range client.EveryBalance(ctx, meridian.Strong()) {
			lines, err = append(lines, []any{row.Wallet, row.Balance}), failed
		}
	}
	return lines, err
}

func main() {
	client := must(meridian.New(meridian.Options{
		Addresses: strings.Split(os.Args[1], ","),
		CA:        must(os.ReadFile(os.Args[2])),
		Token:     os.Args[3],
		Timeout:   time.Duration(signed(os.Args[4])) * time.Millisecond,
	}))
	commands, out := bufio.NewScanner(os.Stdin), bufio.NewWriter(os.Stdout)
	commands.Buffer(nil, 1<<20)
	for commands.Scan() {
		began, words := time.Now(), strings.Fields(commands.Text())
		lines, err := run(context.Background(), client, words[0], words[1:])
		if err != nil {
			lines = [][]any{resultLine(0, err)}
		}
		for _, line := range append(lines, []any{"end", time.Since(began).Microseconds()}) {
			fmt.Fprintln(out, line...)
		}
		must(0, out.Flush())
	}
}

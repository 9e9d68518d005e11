// The Go client's driver: see ../../README.md.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log"
	"math/big"
	"os"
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
	case "balances":
		at := meridian.Strong()
		if args[0] != "0" {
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
	case "journal":
		for row, failed := range client.Journal(ctx, period(args)) {
			if failed != nil {
				return nil, failed
			}
			lines = append(lines, []any{row.Timestamp, *row.Transfer.Owner, row.Transfer.ID, row.Cursor})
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

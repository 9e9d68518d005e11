// Audit records what a cluster tells its clients under load and faults, and checks the record
// against the promises. It shares nothing with the product but the .proto files. See README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"meridian/checkers/audit/check"
	"meridian/checkers/audit/client"
	"meridian/checkers/audit/faults"
	"meridian/checkers/audit/load"
	"meridian/checkers/audit/outputs"
	"meridian/checkers/audit/record"
)

func main() {
	log.SetFlags(log.Ltime)
	var plan faults.Plan
	cluster := flag.String("cluster", "", "the file of a cluster that has keys and no wallets")
	var rates load.Rates
	flag.Float64Var(&rates.General, "rate", 5000, "new transfers a second")
	flag.Float64Var(&rates.Aimed, "aimed", 0, "further transfers a second, sent to their leaders: half plain, and half among wallets that are nearly empty")
	flag.Float64Var(&rates.Crowded, "crowded", 0, "further transfers a second, to one much-read wallet and among a few thin ones")
	flag.Float64Var(&rates.Ballast, "ballast", 0, "unaffordable transfers of 1,000 legs a second, which are not recorded and fill the disks")
	var beside extras
	flag.BoolVar(&beside.outputs, "outputs", false, "also record a webhook, whose sink is killed again and again, and a closing export")
	flag.BoolVar(&beside.seals, "seals", false, "also make seals throughout, and record some receipts at the end")
	flag.StringVar(&beside.earlier, "after", "", "the record of the cluster that this one was restored from. Give it to check too")
	flag.BoolVar(&load.RisingIDs, "rising-ids", false, "begin each transfer's id with the time")
	flag.StringVar(&plan.Binary, "meridian", "meridian", "the binary, for faults")
	flag.StringVar(&plan.Episodes, "episodes", "", "`all` the general ones, those for a load with \"aimed\" or \"crowded\", \"pauses\", \"healing\", \"everyday\", or a list. With none, record until interrupted, and leave the faults to others")
	flag.BoolVar(&plan.Reboots, "reboots", false, "take its mark from each node that is started, as a reboot does")
	flag.BoolVar(&plan.PowerCuts, "power-cuts", false, "make each kill of a node a power cut, which loses unsynced writes. It needs \"deployed --disks\"")
	flag.StringVar(&plan.Previous, "previous", "", "the binary of the release that started the cluster, for the episode \"upgrade\"")
	flag.IntVar(&plan.Rounds, "rounds", 1, "how often to play each episode")
	flag.IntVar(&plan.Parts, "parts", 1, "deal the episodes out among this many runs")
	flag.IntVar(&plan.Part, "part", 0, "which of those runs this is, from 0")
	flag.Uint64Var(&plan.Seed, "seed", 1, "picks the episodes' order, victims and amounts")
	flag.Usage = func() {
		fmt.Fprintln(os.Stderr, "usage: audit [flags] record|check|plant FILE")
		flag.PrintDefaults()
	}
	flag.Parse()

	var err error
	switch verb, path := flag.Arg(0), flag.Arg(1); {
	case flag.NArg() == 2 && verb == "record":
		err = makeRecord(path, *cluster, rates, plan, beside)
	case flag.NArg() == 2 && (verb == "check" || verb == "plant"):
		err = judge(path, beside.earlier, verb == "plant")
	default:
		flag.Usage()
		os.Exit(2)
	}
	if err != nil {
		log.Fatal(err)
	}
}

type extras struct {
	outputs, seals bool
	earlier        string
}

// readEarlier leaves out what only the old cluster could continue: its consumers, and its last journal and postings.
func readEarlier(path string) ([]*record.Event, error) {
	if path == "" {
		return nil, nil
	}
	events, err := record.Read(path)
	for _, e := range events {
		e.Closing = false
	}
	return slices.DeleteFunc(events, func(e *record.Event) bool {
		return e.Op == record.OpFeed || e.Op == record.OpWebhook || e.Op == record.OpPostings
	}), err
}

// makeRecord leaves the cluster's failures in the record, for the checker to report.
func makeRecord(path, clusterFile string, rates load.Rates, plan faults.Plan, beside extras) error {
	earlier, err := readEarlier(beside.earlier)
	if err != nil {
		return err
	}
	out, err := record.Create(path)
	if err != nil {
		return err
	}
	cluster, err := client.Connect(clusterFile, out)
	if err != nil {
		return err
	}
	traffic, err := load.New(cluster, rates)
	if err != nil {
		return err
	}
	traffic.Inherit(earlier)
	traffic.Earlier.Store(strings.Contains(plan.Episodes, "upgrade"))
	var commands *outputs.Commands
	if beside.outputs {
		if commands, err = outputs.Start(plan.Binary, cluster); err != nil {
			return err
		}
	}
	var sealer *outputs.Sealer
	if beside.seals {
		if sealer, err = outputs.Seal(plan.Binary, cluster); err != nil {
			return err
		}
	}
	interrupted, release := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	loading, stop := context.WithCancel(context.Background())
	go func() {
		defer stop()
		defer release()
		if plan.Episodes == "" {
			<-interrupted.Done()
		} else if err := plan.Play(interrupted, cluster, &traffic.Dials); err != nil {
			log.Print(err)
			cluster.Broken("", "the episodes did not finish: %v", err)
		}
		time.Sleep(2 * time.Second)
	}()
	log.Print("load started")
	tallied := cluster.TallyReach()
	traffic.Run(loading)
	log.Print("settling")
	if err := cluster.AwaitCaughtUp(); err != nil {
		cluster.Broken("", "%v", err)
	}
	if err := traffic.Settle(); err != nil {
		cluster.Broken("", "%v", err)
	}
	if commands != nil {
		if err := commands.Finish(); err != nil {
			cluster.Broken("", "%v", err)
		}
	}
	if sealer != nil {
		if err := sealer.Finish(traffic.Sample()); err != nil {
			cluster.Broken("", "%v", err)
		}
	}
	if err := cluster.AwaitNoPrepares(); err != nil {
		cluster.Broken("", "%v", err)
	}
	tallied()
	return out.Close()
}

func judge(path, earlierPath string, plant bool) error {
	earlier, err := readEarlier(earlierPath)
	if err != nil {
		return err
	}
	events, err := record.Read(path)
	if err != nil {
		return err
	}
	events = append(earlier, events...)
	if plant {
		if !check.Plant(events, os.Stdout) {
			return errors.New("a planted violation was missed")
		}
		return nil
	}
	report := check.Check(events)
	report.Print(os.Stdout)
	if report.Violations() > 0 {
		return errors.New("the audit failed")
	}
	return nil
}

#!/usr/bin/env python3
"""Writes traces of uneven traffic for `meridian bench --trace`.

    scripts/traces.py list
    scripts/traces.py NAME [--rate R] [--seconds S] [--seed K] >trace.jsonl

The built-in workloads are steady, and their wallets never run dry. Each trace here breaks one such
habit, the way that some real business would. Requests arrive as a Poisson process, and the same
arguments give the same file. scripts/trace-suite.sh runs them all.
"""

import argparse
import math
import random
import sys

AMPLE = 10**10
SHAPES = {}


def shape(wallets, balance, rate=30_000):
    """Registers a trace, with its usual number of arrivals a second."""

    def register(write):
        SHAPES[write.__name__.replace("_", "-")] = (write, wallets, balance, rate)
        return write

    return register


class Trace:
    def __init__(self, wallets, rate, seconds, seed):
        self.wallets, self.rate, self.seconds = wallets, rate, seconds
        self.random = random.Random(seed)
        self.lines = []

    def arrivals(self, rate=None, start=0.0, end=None):
        """Times in seconds."""
        at, end = start, min(end or self.seconds, self.seconds)
        while (at := at + self.random.expovariate(rate or self.rate)) < end:
            yield at

    def chance(self, probability):
        return self.random.random() < probability

    def amount(self, most=100):
        return 1 + int(self.random.random() * most)

    def anyone(self, first=1):
        return first + int(self.random.random() * (self.wallets + 1 - first))

    def zipf(self, exponent=1.0):
        """A wallet by rank, from the continuous form of Zipf's law. The top rank is wallet 1."""
        draw, span = self.random.random(), 2 * self.wallets + 1
        if exponent == 1.0:
            rank = span**draw / 2
        else:
            rank = (1 + draw * (span ** (1 - exponent) - 1)) ** (1 / (1 - exponent)) / 2
        return min(self.wallets, round(rank) or 1)

    def distinct(self, count, draw):
        wallets = {}
        while len(wallets) < count:
            wallets[draw()] = None
        return list(wallets)

    def transfer(self, at, legs, id=None):
        id = self.random.getrandbits(128) if id is None else id
        text = ",".join(f"[{wallet},{change}]" for wallet, change in legs)
        self.add(at, f'"op":"transfer","id":{id},"legs":[{text}]')
        return id

    def pay(self, at, payer, payee, amount, id=None):
        payee = payee if payee != payer else payee % self.wallets + 1
        return self.transfer(at, [(payer, -amount), (payee, amount)], id)

    def read(self, at, wallets, ago=None):
        past = f',"ago_us":{int(ago * 1e6)}' if ago is not None else ""
        self.add(at, f'"op":"read","wallets":[{",".join(map(str, wallets))}]{past}')

    def audit(self, at):
        self.add(at, '"op":"audit"')

    def add(self, at, fields):
        self.lines.append((int(at * 1e6), fields))

    def background(self, rate=None):
        """Ordinary payments and reads, to show what the rest of a trace does to bystanders."""
        for at in self.arrivals(rate):
            self.pay(at, self.anyone(), self.anyone(), self.amount())
            if self.chance(0.5):
                self.read(at, [self.anyone()])


@shape(1_000_000, AMPLE)
def calm(t):
    """No skew and no want of funds: the yardstick for the others."""
    t.background()


@shape(100_000, 100)
def near_zero(t):
    """The same busy wallets pay and are paid, and hold about one payment."""
    for at in t.arrivals():
        t.pay(at, t.zipf(), t.zipf(), t.amount())
        if t.chance(0.5):
            t.read(at, [t.zipf()])


@shape(100_000, 100)
def split_bills(t):
    """Up to four busy payers in one transfer, all near zero."""
    for at in t.arrivals():
        payee, *payers = t.distinct(t.random.randint(2, 5), t.zipf)
        legs = [(payer, -t.amount()) for payer in payers]
        t.transfer(at, [*legs, (payee, -sum(change for _, change in legs))])


@shape(100_000, 1_000)
def exchange(t):
    """One wallet takes deposits and pays withdrawals, and its float keeps touching zero."""
    for at in t.arrivals():
        ends = [1, t.anyone(2)]
        t.random.shuffle(ends)
        t.pay(at, *ends, t.amount())
        if t.chance(0.2):
            t.read(at, [1])


@shape(2, 1_000)
def ping_pong(t):
    """Two wallets pay each other, and hold ten payments or so."""
    for at in t.arrivals():
        t.pay(at, *t.distinct(2, t.anyone), t.amount())


@shape(10, 1_000)
def bank(t):
    """Ten wallets, as in a bank test: all pay all, and readers take every balance."""
    for at in t.arrivals():
        t.pay(at, *t.distinct(2, t.anyone), t.amount())
        if t.chance(0.2):
            t.read(at, range(1, 11))


@shape(1_000, 200)
def village(t):
    """A thousand wallets near zero, with no skew."""
    for at in t.arrivals():
        t.pay(at, *t.distinct(2, t.anyone), t.amount())
        if t.chance(0.5):
            t.read(at, t.distinct(2, t.anyone))


@shape(1_000_000, 100, rate=4_000)
def chains(t):
    """Money is passed on through eight wallets, each paying more than its own, within 0 to 8 ms."""
    for at in t.arrivals():
        route = t.distinct(9, t.anyone)
        for hop in range(8):
            t.pay(at, route[hop], route[hop + 1], 100 + 50 * hop)
            at += t.random.random() * 0.008


@shape(1_000_000, AMPLE)
def payroll(t):
    """Each second an employer pays 10,000 wages at once, and twenty others 1,000 in one transfer."""
    t.background()
    for second in range(math.ceil(t.seconds)):
        for _ in range(10_000):
            t.pay(second + 0.5, 1, t.anyone(2), t.amount())
    for at in t.arrivals(20):
        employer, *staff = t.distinct(1_000, t.anyone)
        t.transfer(at, [(employer, -5 * len(staff)), *((wallet, 5) for wallet in staff)])


@shape(100_000, 500)
def sweep(t):
    """Busy tills are swept into a treasury, 100 in a transfer, while they take and give money."""
    for at in t.arrivals():
        till, customer = t.random.randint(2, 1_000), t.anyone(1_001)
        ends = (till, customer) if t.chance(0.3) else (customer, till)
        t.pay(at, *ends, t.amount())
    for at in t.arrivals(100):
        tills = t.random.sample(range(2, 1_001), 100)
        t.transfer(at, [*((till, -60) for till in tills), (1, 60 * len(tills))])


@shape(1_000_000, 10_000, rate=60_000)
def moving_spot(t):
    """Half of all payments go to a wallet that changes every 250 ms. The last one pays them out."""
    for at in t.arrivals():
        spot = 2 + int(at * 4)
        payer, payee = (t.anyone(), spot) if t.chance(0.5) else (spot - 1, t.anyone())
        t.pay(at, payer, payee, t.amount())
        if t.chance(0.3):
            t.read(at, [spot])


@shape(1_000_000, 100_000, rate=10_000)
def flash_sale(t):
    """For a second, 15 times the usual rate pays a shop and takes from its stock, which runs out."""
    t.background()
    for at in t.arrivals(15 * t.rate, t.seconds / 2, t.seconds / 2 + 1):
        buyer = t.anyone(4)
        t.transfer(at, [(buyer, -50), (1, -1), (2, 49), (3, 2)])
        if t.chance(0.3):
            t.read(at, [1])


@shape(1_000_000, AMPLE, rate=20_000)
def bursts(t):
    """Silence, then a quarter of a second's payments within 5 ms, and so on."""
    for quarter in range(int(t.seconds * 4)):
        for at in t.arrivals(50 * t.rate, quarter / 4, quarter / 4 + 0.005):
            t.pay(at, t.anyone(), t.zipf(), t.amount())


@shape(1_000_000, 100, rate=60_000)
def declines(t):
    """Card testing: most payments are unaffordable, and come from a few wallets."""
    for at in t.arrivals():
        t.pay(at, t.zipf(1.2), t.anyone(), t.amount(1_000))


@shape(1_000_000, AMPLE)
def repeats(t):
    """Nervous clients send up to six copies, at once or seconds later, some with another amount."""
    for at in t.arrivals():
        payer, payee, amount = t.zipf(0.8), t.zipf(), t.amount()
        id = t.pay(at, payer, payee, amount)
        for _ in range(t.random.choice([0, 0, 1, 1, 2, 5])):
            later = at + t.random.choice([0, 0.002, 0.05, 2]) * t.random.random()
            if later < t.seconds:
                t.pay(later, payer, payee, amount + t.chance(0.2), id)


@shape(1_000_000, AMPLE, rate=60_000)
def counted_ids(t):
    """Every payer numbers its payments from 1, so ids are small and shared between owners."""
    counts = {}
    for at in t.arrivals():
        payer = t.zipf(0.8)
        counts[payer] = counts.get(payer, 0) + 1
        t.pay(at, payer, t.anyone(), t.amount(), counts[payer])


@shape(1_000_000, AMPLE)
def dashboards(t):
    """Reads of 10 to 5,000 wallets, the busy ones among them."""
    for at in t.arrivals():
        t.pay(at, t.zipf(0.8), t.zipf(), t.amount())
    for size, rate in (10, 5_000), (100, 1_000), (1_000, 100), (5_000, 10):
        for at in t.arrivals(rate):
            t.read(at, t.distinct(size, t.zipf))


@shape(1_000_000, AMPLE)
def look_back(t):
    """Two reads for each payment, of busy wallets as they were from 100 µs to 10 s ago."""
    for at in t.arrivals():
        t.pay(at, t.zipf(0.8), t.zipf(), t.amount())
        for _ in range(2):
            t.read(at, t.distinct(2, t.zipf), ago=10 ** t.random.uniform(-4, 1))


@shape(1_000_000, AMPLE, rate=20_000)
def fundraiser(t):
    """One wallet is paid by all, and read ten times as often."""
    for at in t.arrivals():
        t.pay(at, t.anyone(2), 1, t.amount())
    for at in t.arrivals(10 * t.rate):
        t.read(at, [1])


@shape(1_000_000, AMPLE)
def audits(t):
    """Two hundred audits a second, of a million wallets."""
    t.background()
    for at in t.arrivals(200):
        t.audit(at)


@shape(100, 100_000, rate=10_000)
def tellers(t):
    """A hundred wallets, and an audit for every five payments."""
    for at in t.arrivals():
        t.pay(at, *t.distinct(2, t.anyone), t.amount())
        if t.chance(0.2):
            t.audit(at)


@shape(1_000_000, AMPLE, rate=300_000)
def batch_job(t):
    """A whole night's file of payments, all due at once."""
    for _ in t.arrivals():
        t.pay(0, t.zipf(0.8), t.zipf(), t.amount())


@shape(40_000_000, 5_000, rate=60_000)
def nation(t):
    """Very many wallets with modest balances, a daily swell, fees, and an audit."""
    for at in t.arrivals(1.5 * t.rate):
        if t.chance((2 + math.sin(2 * math.pi * at / t.seconds)) / 3):
            payer, payee = t.distinct(2, lambda: 1 + t.zipf(0.9) % (t.wallets - 1) + 1)
            amount = 2 + int(t.random.lognormvariate(5, 1.5))
            t.transfer(at, [(payer, -amount), (payee, amount - 1), (1, 1)])
            t.read(at, [payer])
    t.audit(t.seconds / 4)


@shape(100_000, 100, rate=15_000)
def marketplace(t):
    """Buyers pay an empty clearing wallet, which within 3 ms pays a busy seller and takes a fee."""
    for at in t.arrivals():
        buyer, seller, price = t.anyone(3), 3 + t.zipf() % (t.wallets - 2), 1 + t.amount(20)
        t.pay(at, buyer, 1, price)
        t.transfer(at + 0.003 * t.random.random(), [(1, -price), (seller, price - 1), (2, 1)])
        t.read(at, [seller])


@shape(100_000, 2_000)
def swaps(t):
    """Customers trade with a dealer, whose two wallets are both thin and never own the transfer."""
    for at in t.arrivals():
        account, amount = 2 * t.random.randrange(t.wallets // 2 - 1), t.amount()
        sold, bought = t.random.sample((1, 2), 2)
        dealer = t.wallets - 2
        legs = [(account + sold, -amount), (dealer + sold, amount)]
        t.transfer(at, [*legs, (dealer + bought, -amount), (account + bought, amount)])


@shape(1_000_000, 100_000, rate=60_000)
def cashback(t):
    """Every purchase also draws on one pool of rewards, which runs out half way."""
    for at in t.arrivals():
        buyer, shop = t.distinct(2, lambda: t.anyone() % (t.wallets - 1) + 1)
        price = 1 + t.amount()
        t.transfer(at, [(buyer, 1 - price), (shop, price), (t.wallets, -1)])


@shape(1_000_000, 100, rate=20_000)
def renewals(t):
    """Each second one service bills 10,000 wallets at once, and those who fail again 50 ms later."""
    t.background()
    for second in range(math.ceil(t.seconds)):
        for subscriber in t.distinct(10_000, lambda: t.anyone(2)):
            price = t.amount(140)
            t.pay(second + 0.5, subscriber, 1, price)
            if price > 100:
                t.pay(second + 0.55, subscriber, 1, price)


@shape(200, 1_000, rate=20_000)
def netting(t):
    """Banks with little to spare pay each other, and 50 times a second 40 of them settle at once."""
    for at in t.arrivals():
        t.pay(at, *t.distinct(2, t.zipf), t.amount())
    for at in t.arrivals(50):
        banks, amounts = t.distinct(40, t.zipf), [t.amount(20) for _ in range(20)]
        t.random.shuffle(banks)
        t.transfer(at, list(zip(banks, amounts + [-amount for amount in amounts])))


@shape(1_000_000, AMPLE)
def baskets(t):
    """Each payment is shared among up to 30 sellers, busy ones among them, and is then read back."""
    for at in t.arrivals():
        *sellers, buyer = t.distinct(2 + min(29, int(t.random.expovariate(1 / 8))), t.zipf)
        t.transfer(at, [(buyer, -7 * len(sellers)), *((seller, 7) for seller in sellers)])
        t.read(at + 0.002, [buyer, sellers[0]])


@shape(1_000_000, 20_000, rate=1_000)
def trickle(t):
    """A small network at night, where nearly all the cost is that of being awake."""
    for at in t.arrivals():
        payer = t.zipf(0.8)
        t.read(at, [payer])
        t.pay(at + 0.001, payer, t.zipf(), t.amount())


@shape(1_000_000, 20_000)
def ticks(t):
    """Replayed from a log that kept only tenths of a second, with ids from one counter."""
    for number, at in enumerate(t.arrivals()):
        payer, at = t.zipf(0.8), int(at * 10) / 10
        t.pay(at, payer, t.zipf(), t.amount(), number)
        t.read(at, [payer])


@shape(1_000_000, AMPLE, rate=10_000)
def payouts(t):
    """A few platforms pay out 300 times a second, to a thousand wallets at a time."""
    t.background()
    for at in t.arrivals(300):
        platform, staff = t.random.randint(1, 5), t.distinct(999, lambda: t.anyone(6))
        t.transfer(at, [(platform, -3 * len(staff)), *((wallet, 3) for wallet in staff)])


@shape(200_000, 300)
def direct_debits(t):
    """Among busy wallets near zero, billers collect from 200 of them at once, or from none."""
    for at in t.arrivals():
        t.pay(at, t.zipf(0.8), t.zipf(0.8), t.amount())
    for at in t.arrivals(t.rate / 100):
        biller, *payers = t.distinct(201, lambda: t.zipf(0.8))
        t.transfer(at, [*((payer, -1) for payer in payers), (biller, len(payers))])


@shape(10_000_000, 5_000, rate=60_000)
def month_end(t):
    """Heavy-tailed amounts, refunds and fees, while accountants audit and read far back."""
    for at in t.arrivals():
        payer, shop = t.distinct(2, lambda: 2 + t.zipf(0.9) % (t.wallets - 1))
        amount = 2 + int(t.random.lognormvariate(4, 1.5))
        t.transfer(at, [(payer, -amount), (shop, amount - 1), (1, 1)])
        if t.chance(0.05):
            t.transfer(at + 0.2 * t.random.random(), [(shop, 1 - amount), (1, -1), (payer, amount)])
    for at in t.arrivals(200):
        t.read(at, [1, *t.distinct(200, lambda: 2 + t.zipf() % (t.wallets - 1))], ago=at * t.random.random())
    for at in t.arrivals(3):
        t.audit(at)


@shape(1_000_000, 100, rate=120_000)
def long_chains(t: Trace) -> None:
    """Among small payments, money is passed on through 60 wallets, each within 2 ms of the last."""
    for at in t.arrivals(t.rate / 2):
        t.pay(at, t.anyone(), t.anyone(), 1)
        t.read(at, [t.anyone()])
    for at in t.arrivals(t.rate / 120):
        route = t.distinct(61, t.anyone)
        for hop in range(60):
            t.pay(at, route[hop], route[hop + 1], 90 + 50 * hop)
            at += t.random.random() * 0.002


def checked_payment(t: Trace, at: float) -> None:
    payer, payee = t.zipf(0.8), t.zipf()
    t.pay(at, payer, payee, t.amount())
    t.read(at, {payer, payee})


@shape(1_000_000, AMPLE, rate=120_000)
def step(t: Trace) -> None:
    """Half way through, payments and their reads come seven times as fast."""
    half = t.seconds / 2
    for at in *t.arrivals(t.rate / 4, end=half), *t.arrivals(7 * t.rate / 4, start=half):
        checked_payment(t, at)


@shape(1_000_000, AMPLE, rate=120_000)
def floods(t: Trace) -> None:
    """Silence, then a whole second's payments and their reads within 100 ms, and so on."""
    for second in range(math.ceil(t.seconds)):
        for at in t.arrivals(10 * t.rate, second + 0.9, second + 1):
            checked_payment(t, at)


@shape(5_000_000, AMPLE)
def accountants(t: Trace) -> None:
    """Strong reads among 20 audits a second, and reads of up to 100 wallets as far back as the start."""
    for at in t.arrivals():
        checked_payment(t, at)
        if t.chance(0.3):
            t.read(at, t.distinct(t.random.choice([1, 2, 10, 100]), t.zipf), ago=at * t.random.random())
    for at in t.arrivals(20):
        t.audit(at)


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("name", choices=["list", *SHAPES])
    parser.add_argument("--rate", type=float, help="arrivals a second; each trace has a default")
    parser.add_argument("--seconds", type=float, default=4)
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    if args.name == "list":
        for name, (write, *_) in SHAPES.items():
            print(f"{name:12} {write.__doc__}")
        return
    write, wallets, balance, rate = SHAPES[args.name]
    trace = Trace(wallets, args.rate or rate, args.seconds, args.seed)
    write(trace)
    trace.lines.sort(key=lambda line: line[0])
    print(f'{{"op":"setup","wallets":{wallets},"balance":{balance}}}')
    sys.stdout.writelines(f'{{"at_us":{at},{fields}}}\n' for at, fields in trace.lines)


if __name__ == "__main__":
    main()

# Runs of the clock

The command was `meridian clock-bench --seconds 5 --clients 1000`, with five masters.
At `8008a2a`, on a busy 32-core virtual machine, intervals were 223 µs wide at the median and 352 µs at p99.

The runs below are from `b68f330`, on the idle machine, with one reference and clocks that age at 200 ppm, as under real servers. No reading missed true time or was refused.

| flags | width p50 | p99 | max | answers/s | a reading |
|---|---|---|---|---|---|
| `--clients 1000` | 99 µs | 137 µs | 154 µs | 49,499 | 50 ns |
| `--clients 10000` | 139 µs | 179 µs | 247 µs | 444,595 of 499,472 asked | 42 ns |
| `--fault master0:lose-reference:30ms --fault master1:lie:5ms` | 106 µs | 143 µs | 180 µs | 49,520 | 39 ns |
| `--fault master0:queue:5ms` | 101 µs | 139 µs | 154 µs | 49,846 | 40 ns |

A wait of 200 µs ended 30 to 39 µs late at the median, and 68 to 101 µs at p99. At a load average of 53, the 10,000 clients had a p99 of 492 µs and 187,921 answers a second.

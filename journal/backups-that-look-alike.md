# Two backups that no check can tell from sound ones

Two known issues each had a fix left to try. Both fixes refuse by a sign that sound backups have too.

## A store that is put back whole

- **Run A.** The writer stores up to 12:00 and goes on to 12:10. The store is put back to its state of 12:00, and the cluster is lost.
- **Run B.** The writer stores up to 12:00, and the cluster is lost with it.

At 12:20 `restore` sees the same objects and the same clock in both. In B it must restore to 12:00, so it does in A.

**The fix to try** was to demand `--at` if the end is old. The age is the same in both runs. So it would refuse every recovery that begins late and every nightly backup, and pass a store that was put back a minute ago. The operator would then type the time that the error prints, and get the same ledger.
Only a witness outside the store knows more: the time that the writer last reported. Giving that as `--at` already fails in A.

## A series that 0.3.0 mixed, whose cluster is gone

- **Run A.** A group declines a transfer, the writer stores that, and the group is put back to before it. It loses nothing else, so every audit agrees, and the writer goes on.
- **Run B.** The same without the fault.

No decline changes a balance, so the same later events can follow in both, and the objects are the same.

**The fix to try** was to refuse a series that has not been compared, unless `--series` names it. That is every backup of 0.3.0 and 0.4.0 whose cluster is gone, which is when one is needed. It would prevent no loss: the only way on restores the same events, and `--series` also waives the checks that can fail.
The restored ledger has a decline that its payer was really told. So the warning stays.

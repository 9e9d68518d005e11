# Example Prometheus alerts. They assume one job, `meridian`, that scrapes every node of one
# cluster; docs/observability.md has its configuration.
# One incident pages once: an alert about the ledger hides those about stopped payments, and either
# kind hides those about single nodes.
groups:
  - name: meridian
    rules:
      - alert: MeridianClusterDown
        expr: max(up{job="meridian"}) == 0
        for: 30s
        labels: { severity: page, kind: stop }
        annotations:
          summary: "No node answers."
          action: "Start the nodes with their data, and run `meridian status`. See 'The whole cluster stopped' in the runbook."

      - alert: MeridianShardsWithoutLeader
        expr: >
          max(meridian_cluster_shards) - sum(meridian_shards_led) > 0
          unless on () ALERTS{kind="ledger"}
        for: 30s
        labels: { severity: page, kind: stop }
        annotations:
          summary: "{{ $value }} shards have no leader that can commit, so their wallets cannot pay or be paid."
          action: "`meridian status` names the groups and what they wait for. See 'Shards have no leader' in the runbook."

      - alert: MeridianGroupsStopped
        expr: >
          count(meridian_groups_stopped > 0)
          unless on () ALERTS{kind="ledger"}
          unless on () ALERTS{alertname="MeridianShardsWithoutLeader", alertstate="firing"}
        for: 30s
        labels: { severity: page, kind: stop }
        annotations:
          summary: "{{ $value }} nodes have groups that, as they see it, take no transfers."
          action: "`meridian status` names the groups and what they wait for. If it finds none, this node is cut off. See 'Shards have no leader' in the runbook."

      - alert: MeridianDiskHung
        # The average sync says nothing of one that never ends.
        expr: meridian_disk_wait_seconds > 10
        labels: { severity: page }
        annotations:
          summary: "The disk of {{ $labels.instance }} has hung for {{ $value | humanizeDuration }}. Its shards are one failure from stopping."
          action: "See 'A disk is slow or hangs' in the runbook."

      - alert: MeridianDisksRefuseTransfers
        expr: sum(meridian_groups_disk_full) > 0
        for: 30s
        labels: { severity: page, kind: stop }
        annotations:
          summary: "{{ $value }} groups refuse new transfers, because their disks are nearly full."
          action: "Free space or add nodes. See 'A disk is filling' in the runbook."

      - alert: MeridianDiskOutOfRoom
        expr: >
          meridian_disk_free_bytes <= meridian_disk_reserve_bytes
          unless on () ALERTS{kind=~"ledger|stop", alertstate="firing"}
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The disk of {{ $labels.instance }} is down to its reserve. Its shards are one failure from refusing transfers."
          action: "Free space or add nodes. See 'A disk is filling' in the runbook."

      - alert: MeridianArchiveFailing
        expr: increase(meridian_archive_failures_total[10m]) > 3
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot write or read the archive, so its disk may grow and old history may be unavailable."
          action: "The node's log names the object and the cause. See 'When the store fails' in docs/archive.md."

      - alert: MeridianDiskFilling
        expr: >
          meridian_disk_free_bytes - meridian_disk_reserve_bytes < meridian_disk_bytes / 10
          or predict_linear((meridian_disk_free_bytes - meridian_disk_reserve_bytes)[6h:5m], 4 * 86400) < 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.instance }} has less than a tenth, or less than four days, left above its reserve."
          action: "Free space or add nodes. See 'A disk is filling' in the runbook."

      - alert: MeridianNodeSick
        # One that relapses is well for a few seconds in each minute.
        expr: max_over_time(meridian_sick_by_seconds[2m]) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has been {{ $value | humanizeDuration }} late, which is far later than its peers, and they do without it."
          action: "`meridian status` says why. See 'A node is sick' in the runbook."

      - alert: MeridianNodeDown
        expr: >
          up{job="meridian"} == 0
          unless on () ALERTS{kind=~"ledger|stop", alertstate="firing"}
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Until others stand in for it, its shards are one failure from stopping."
          action: "Restart it, or switch it off and give its replicas to a new node with `meridian replace`. See 'A node is down' in the runbook."

      - alert: MeridianStandIns
        expr: sum(meridian_groups_with_stand_in) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} groups have a stand-in for a node that is gone, and may be unable to heal a second loss."
          action: "`meridian status` names the node. Restart it, or `meridian replace` or `drain` it. See 'A node is gone for good' in the runbook."

      - alert: MeridianCannotHeal
        # Not by instance, since the lead may move meanwhile.
        expr: >
          sum(meridian_groups_unhealed) > 0
          unless on () ALERTS{kind=~"ledger|stop", alertstate="firing"}
        for: 15m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} groups have lost a replica, and no node has stood in for it."
          action: "`meridian replace` the nodes that are gone. See 'A node is gone for good' in the runbook."

      - alert: MeridianNodeNotServing
        expr: >
          meridian_serving == 0
          unless on () ALERTS{kind=~"ledger|stop", alertstate="firing"}
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} refuses timestamps and commits."
          action: "`meridian status` says why: its clock, or no other machine to vouch for it. See 'A node does not know the time' in the runbook."

      - alert: MeridianReplicasHeld
        expr: >
          meridian_replicas{role="held"} > 0
          unless on () ALERTS{kind=~"ledger|stop", alertstate="firing"}
          unless on (instance) meridian_serving == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} cannot prove that their disk is good, and wait for other nodes."
          action: "Start the nodes that `meridian status` names. If you cannot, see 'Shards have no leader' in the runbook."

      - alert: MeridianNodeRunsTwice
        expr: increase(meridian_superseded_total[10m]) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has heard of another start of its own replicas."
          action: "Look for a second process of this node, such as a restored copy, and stop one of the two. See 'A node runs twice' in the runbook."

      - alert: MeridianReplicaDamaged
        # A repair can be over between two scrapes, and the disk is suspect all the same.
        expr: sum without (damage) (meridian_quarantined) > 0 or increase(meridian_replicas_repaired_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has found damaged replicas, which its peers repair."
          action: "Its log says what it found. Keep its data folder. If it happens again, `meridian replace` the node. See 'A replica is damaged' in the runbook."

      - alert: MeridianRepairOverdue
        expr: sum without (damage) (meridian_quarantined) > 0
        for: 30m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} damaged replicas of {{ $labels.instance }} are still not repaired."
          action: "`meridian status` says what their groups wait for. See 'A replica is damaged' in the runbook."

      - alert: MeridianReplicaWrong
        expr: increase(meridian_flawed_ledgers_total[1h]) > 0 or meridian_quarantined{damage="diverged"} > 0
        labels: { severity: page }
        annotations:
          summary: "A replica on {{ $labels.instance }} held a wrong ledger although its checksums were right. It is rebuilt from its peers."
          action: "Suspect its memory, and run `meridian audit --journal`. See 'Replicas disagree' in the runbook."

      - alert: MeridianReplicasDisagree
        expr: sum(meridian_replicas_disputed) > 0
        labels: { severity: page, kind: ledger }
        annotations:
          summary: "{{ $value }} replicas differ from a peer, and no majority says which is right."
          action: "Bring the group's other replicas back, and erase nothing. See 'Replicas disagree' in the runbook."

      - alert: MeridianLedgerRuleBroken
        expr: sum(meridian_replicas_in_breach) > 0
        labels: { severity: page, kind: ledger }
        annotations:
          summary: "A committed transfer overdrew a wallet or does not balance, so {{ $value }} replicas take no more."
          action: "`meridian resume` names it. See 'A transfer broke a rule' in the runbook."

      - alert: MeridianGroupsDisagree
        expr: sum(meridian_replicas_in_disagreement) > 0
        labels: { severity: page, kind: ledger }
        annotations:
          summary: "{{ $value }} replicas disagree with other groups about the transfers that they share, and take no more."
          action: "Were data folders put back from copies? `meridian resume` names the groups. See 'Groups disagree' in the runbook."

      - alert: MeridianCopiesWrong
        expr: increase(meridian_wrong_copies_total[10m]) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} was sent a checkpoint that does not match its own digests, and did not install it."
          action: "Its log names the group. See 'Replicas disagree' in the runbook."

      - alert: MeridianCopyNotEnding
        expr: meridian_copies > 0 and rate(meridian_fetches_outdated_total[10m]) > 0
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} keeps copying checkpoints that are already too old."
          action: "History grows too fast for the copy. See \"A copy takes long\" in the runbook."

      - alert: MeridianMastersAtTheirLimit
        expr: >
          count(sum without (master) (meridian_master_doubted) >= (meridian_clock_liars_tolerated > 0))
          unless on () ALERTS{kind=~"ledger|stop", alertstate="firing"}
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} nodes doubt as many masters as may safely lie."
          action: "Mend or stop them now: one more liar could move the clock. See 'A master is doubted' in the runbook."

      - alert: MeridianMasterDoubted
        expr: max by (master) (meridian_master_doubted) == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Nodes doubt the time master {{ $labels.master }}."
          action: "`meridian clock` says why. See 'A master is doubted' in the runbook."

      - alert: MeridianClockUncertain
        expr: meridian_clock_error_bound_seconds > meridian_clock_error_limit_seconds / 2
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "The error bound of {{ $labels.instance }} is over half its limit, which lengthens commit-wait."
          action: "Check the masters of its region, and the network to them. See 'A master is doubted' in the runbook."

      - alert: MeridianTimeStepped
        expr: max(abs(meridian_clock_offset_seconds)) > 0.01
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "Timestamps are {{ $value | humanizeDuration }} off the time sources, which have stepped."
          action: "Payments go on in order. If the sources are wrong, put them right. See \"The time sources have stepped\" in the runbook."

      - alert: MeridianClockWentBack
        expr: increase(meridian_clock_behind_total[15m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "The clock of {{ $labels.instance }} fell below a time that had already passed."
          action: "On all nodes at once, too many masters lie or have lost their disks, and the nodes wait until they catch up. On one, suspect that machine. See 'The ledger has used a time far ahead' in the runbook."

      - alert: MeridianTimeFarBehind
        expr: >
          count(meridian_clock_wait_seconds > 60) > 1
          unless on () ALERTS{kind=~"ledger|stop", alertstate="firing"}
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} nodes refuse until their clocks reach a time that the ledger has already used."
          action: "`meridian status` says how long that takes. See \"The ledger has used a time far ahead\" in the runbook."

      - alert: MeridianClockKeepsBreaking
        expr: increase(meridian_clock_resyncs_total[15m]) > 2
        labels: { severity: ticket }
        annotations:
          summary: "The clock of {{ $labels.instance }} keeps jumping or stalling."
          action: "Suspect its oscillator, or a hypervisor that pauses it. `meridian replace` the node. See 'A node does not know the time' in the runbook."

      - alert: MeridianTransfersSlow
        expr: |
          histogram_quantile(0.99, sum by (le) (rate(meridian_request_duration_seconds_bucket{kind="transfer"}[5m]))) > 0.025
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Transfer p99 is {{ $value | humanizeDuration }}. Across regions, add two round trips to this rule."
          action: "The console shows commit-wait's share. If that is small, look at the disks and the lanes. See 'It is slow' in the runbook."

      - alert: MeridianRefusingRequests
        expr: rate(meridian_refused_total[2m]) + rate(meridian_requests_shed_total[2m]) > 100
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanize }} requests a second."
          action: "If it is overloaded, run `meridian rebalance` or `meridian add-node`. See 'It is slow' in the runbook."

      - alert: MeridianCertificateExpiring
        expr: meridian_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The certificate of {{ $labels.instance }}, or its authority, expires within a week."
          action: "Replace it. See 'Certificates' in docs/credentials.md."

      - alert: MeridianTokenExpiring
        expr: min by (name) (meridian_token_expiry_timestamp_seconds) - time() < 7 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The token {{ $labels.name }} expires within a week."
          action: "Add another and give it to its users. See 'Replacing a token' in docs/credentials.md."

      - alert: MeridianCallerOverLimit
        expr: rate(meridian_over_limit_total[5m]) > 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} keeps refusing a caller for the limit {{ $labels.limit }}."
          action: "Its log has the address and the token's role. See 'A caller is over a limit' in the runbook."

      - alert: MeridianWalletsFillMemory
        expr: meridian_wallets / meridian_wallets_max > 0.8
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of the wallets that fit in its memory."
          action: "Add memory or nodes before new wallets are refused. See 'A caller is over a limit' in the runbook."

      - alert: MeridianClusterFilesDiffer
        expr: count(increase(meridian_cluster_files_refused_total[10m]) > 0)
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} nodes cannot take a peer's cluster file, or the one on their host."
          action: "Their logs say why. See 'The cluster files have parted' in the runbook."

      - alert: MeridianBackupBehind
        # Only nodes that are given --show-backup know the age.
        expr: >
          min(meridian_backup_age_seconds >= 0) > 30
          unless on () ALERTS{kind=~"ledger|stop"}
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The backup is {{ $value | humanizeDuration }} behind. A loss of the cluster would lose that much."
          action: "Run `meridian backup status`, and read the log of `meridian backup --follow`."

      - alert: MeridianLinkCut
        expr: meridian_links_cut > 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} reaches {{ $value }} of its peers only through another node."
          action: "It fires at both ends, and `meridian status` names the link. See 'A link is cut' in the runbook."

      - alert: MeridianLanesBusy
        expr: rate(meridian_lane_busy_seconds_total[5m]) / meridian_lanes > 0.8
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has no room to take over from a node that fails."
          action: "Add nodes. See 'It is slow' in the runbook."

      - alert: MeridianLogSlow
        expr: rate(meridian_log_sync_seconds_total[5m]) / rate(meridian_log_syncs_total[5m]) > 0.01
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "An fsync on {{ $labels.instance }} takes {{ $value | humanizeDuration }}."
          action: "Check its disk, and what else uses it. See 'A disk is slow or hangs' in the runbook."

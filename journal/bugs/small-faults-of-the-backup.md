# Three small faults of the backup's commands

**Found by** independent tests of the operator's tools. None of the fixes has a cost.

| how it showed | cause | fix | test |
|---|---|---|---|
| A node started on the folder of a killed restore, as one with no replicas. | Only `restore` looked for the file `restoring`. | A node refuses such a folder. | `each_host_restores_its_own_node_and_a_lost_disk_is_then_refilled` |
| One flipped bit in the last segment ended `backup --follow` at every start. | Damage to an envelope looks like another key or format. | It counts as damage if another segment opens. | `a_last_segment_whose_envelope_is_damaged_is_copied_again` |
| `status --max-age` passed a dead backup under `time_offset_s`. | The ledger's time was ahead of the host's. | The head also has its writer's time. | `a_restored_cluster_whose_clock_is_behind_the_cut_serves_nothing_until_it_is_past` |

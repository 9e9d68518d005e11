# Each incident pages once: promtool test rules alerts-test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: one node is down
    interval: 15s
    input_series:
      - { series: 'up{job="meridian", instance="a"}', values: 1+0x20 }
      - { series: 'up{job="meridian", instance="b"}', values: 1+0x20 }
      - { series: 'up{job="meridian", instance="c"}', values: 0+0x20 }
      - { series: 'meridian_cluster_shards{job="meridian", instance="a"}', values: 12+0x20 }
      - { series: 'meridian_cluster_shards{job="meridian", instance="b"}', values: 12+0x20 }
      - { series: 'meridian_shards_led{job="meridian", instance="a"}', values: 6+0x20 }
      - { series: 'meridian_shards_led{job="meridian", instance="b"}', values: 6+0x20 }
    promql_expr_test:
      - expr: count by (alertname) (count_over_time(ALERTS{severity="page", alertstate="firing"}[5m]))
        eval_time: 5m
        exp_samples: [{ labels: '{alertname="MeridianNodeDown"}', value: 1 }]

  - name: all nodes are down
    interval: 15s
    input_series:
      - { series: 'up{job="meridian", instance="a"}', values: 0+0x20 }
      - { series: 'up{job="meridian", instance="b"}', values: 0+0x20 }
      - { series: 'up{job="meridian", instance="c"}', values: 0+0x20 }
    promql_expr_test:
      - expr: count by (alertname) (count_over_time(ALERTS{severity="page", alertstate="firing"}[5m]))
        eval_time: 5m
        exp_samples: [{ labels: '{alertname="MeridianClusterDown"}', value: 1 }]

  - name: one node is missing after a power cut
    interval: 15s
    input_series:
      - { series: 'up{job="meridian", instance="a"}', values: 1+0x20 }
      - { series: 'up{job="meridian", instance="b"}', values: 1+0x20 }
      - { series: 'up{job="meridian", instance="c"}', values: 0+0x20 }
      - { series: 'meridian_cluster_shards{job="meridian", instance="a"}', values: 12+0x20 }
      - { series: 'meridian_cluster_shards{job="meridian", instance="b"}', values: 12+0x20 }
      - { series: 'meridian_shards_led{job="meridian", instance="a"}', values: 0+0x20 }
      - { series: 'meridian_shards_led{job="meridian", instance="b"}', values: 0+0x20 }
      - { series: 'meridian_groups_stopped{job="meridian", instance="a"}', values: 12+0x20 }
      - { series: 'meridian_groups_stopped{job="meridian", instance="b"}', values: 12+0x20 }
      - { series: 'meridian_serving{job="meridian", instance="a"}', values: 0+0x20 }
      - { series: 'meridian_serving{job="meridian", instance="b"}', values: 0+0x20 }
      - { series: 'meridian_replicas{role="held", job="meridian", instance="a"}', values: 12+0x20 }
      - { series: 'meridian_replicas{role="held", job="meridian", instance="b"}', values: 12+0x20 }
    promql_expr_test:
      - expr: count by (alertname) (count_over_time(ALERTS{severity="page", alertstate="firing"}[5m]))
        eval_time: 5m
        exp_samples: [{ labels: '{alertname="MeridianShardsWithoutLeader"}', value: 1 }]

  - name: a transfer broke a rule
    interval: 15s
    input_series:
      - { series: 'up{job="meridian", instance="a"}', values: 1+0x20 }
      - { series: 'up{job="meridian", instance="b"}', values: 1+0x20 }
      - { series: 'up{job="meridian", instance="c"}', values: 1+0x20 }
      - { series: 'meridian_replicas_in_breach{job="meridian", instance="a"}', values: 1+0x20 }
      - { series: 'meridian_replicas_in_breach{job="meridian", instance="b"}', values: 1+0x20 }
      - { series: 'meridian_replicas_in_breach{job="meridian", instance="c"}', values: 1+0x20 }
      - { series: 'meridian_groups_stopped{job="meridian", instance="a"}', values: 1+0x20 }
      - { series: 'meridian_groups_stopped{job="meridian", instance="b"}', values: 1+0x20 }
      - { series: 'meridian_groups_stopped{job="meridian", instance="c"}', values: 1+0x20 }
    promql_expr_test:
      - expr: count by (alertname) (count_over_time(ALERTS{severity="page", alertstate="firing"}[5m]))
        eval_time: 5m
        exp_samples: [{ labels: '{alertname="MeridianLedgerRuleBroken"}', value: 1 }]

  - name: the backup stands still, and one node watches it
    interval: 15s
    input_series:
      - { series: 'meridian_backup_age_seconds{job="meridian", instance="a"}', values: 2+15x20 }
      - { series: 'meridian_backup_age_seconds{job="meridian", instance="b"}', values: NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN }
    promql_expr_test:
      - expr: count by (alertname) (count_over_time(ALERTS{severity="page", alertstate="firing"}[5m]))
        eval_time: 5m
        exp_samples: [{ labels: '{alertname="MeridianBackupBehind"}', value: 1 }]

# Run with: promtool test rules tests/deployment/alerts_test.yml
rule_files: [../../deploy/prometheus-alerts.yml]
tests:
  - name: Every rule fires for the faulty relay, and none for the healthy one
    interval: 1m
    input_series:
      - {series: 'up{job="qmix", instance="healthy"}', values: 1x60}
      - {series: 'up{job="qmix", instance="faulty"}', values: 0x60}
      - {series: 'qmix_lying_members{job="qmix", instance="healthy", cascade="0"}', values: 0x60}
      - {series: 'qmix_lying_members{job="qmix", instance="faulty", cascade="0"}', values: 0x50 1 0x9}
      - {series: 'qmix_disk_low{job="qmix", instance="healthy"}', values: 0x60}
      - {series: 'qmix_disk_low{job="qmix", instance="faulty"}', values: 1x60}
      - {series: 'qmix_refusing{job="qmix", instance="healthy", cascade="0"}', values: 0x57 1x3}
      - {series: 'qmix_refusing{job="qmix", instance="faulty", cascade="0"}', values: 1x60}
      - {series: 'qmix_epoch{job="qmix", instance="healthy", cascade="0"}', values: 0x40 1x20}
      - {series: 'qmix_epoch{job="qmix", instance="faulty", cascade="0"}', values: 7x60}
      - {series: 'qmix_catching_up{job="qmix", instance="healthy", cascade="0"}', values: 1x3 0x57}
      - {series: 'qmix_catching_up{job="qmix", instance="faulty", cascade="0"}', values: 1x60}
      - {series: 'qmix_alarms{job="qmix", instance="healthy", cascade="0"}', values: 0x60}
      - {series: 'qmix_alarms{job="qmix", instance="faulty", cascade="0"}', values: 2x60}
      - {series: 'qmix_failed_links{job="qmix", instance="healthy", cascade="0"}', values: 0x60}
      - {series: 'qmix_failed_links{job="qmix", instance="faulty", cascade="0"}', values: 3x60}
      - {series: 'qmix_link_overflows_total{job="qmix", instance="healthy"}', values: 0x55 1x5}
      - {series: 'qmix_link_overflows_total{job="qmix", instance="faulty"}', values: 0+1x60}
      - {series: 'qmix_member_busy_seconds_total{job="qmix", instance="healthy"}', values: 0+30x60}
      - {series: 'qmix_member_busy_seconds_total{job="qmix", instance="faulty"}', values: 0+50x60}
      - {series: 'qmix_directory_version{job="qmix", instance="healthy"}', values: 5x60}
      - {series: 'qmix_directory_version{job="qmix", instance="faulty"}', values: 4x60}
      - {series: 'qmix_open_batch{job="qmix", instance="healthy", cascade="0"}', values: 30+9x60}
      - {series: 'qmix_open_batch{job="qmix", instance="faulty", cascade="0"}', values: 30+9x60}
      - {series: 'qmix_retired_batch{job="qmix", instance="healthy", cascade="0"}', values: 27+9x60}
      - {series: 'qmix_retired_batch{job="qmix", instance="faulty", cascade="0"}', values: 27x60}
      - {series: 'qmix_commit_seconds_bucket{job="qmix", instance="healthy", le="0.064"}', values: 0+100x60}
      - {series: 'qmix_commit_seconds_bucket{job="qmix", instance="faulty", le="0.064"}', values: 0+50x60}
      - {series: 'qmix_commit_seconds_bucket{job="qmix", instance="healthy", le="0.256"}', values: 0+100x60}
      - {series: 'qmix_commit_seconds_bucket{job="qmix", instance="faulty", le="0.256"}', values: 0+100x60}
      - {series: 'qmix_commit_seconds_bucket{job="qmix", instance="healthy", le="+Inf"}', values: 0+100x60}
      - {series: 'qmix_commit_seconds_bucket{job="qmix", instance="faulty", le="+Inf"}', values: 0+100x60}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 1h
        exp_samples:
          - {labels: '{alertname="QmixRelayDown", instance="faulty"}', value: 1}
          - {labels: '{alertname="QmixMemberLying", instance="faulty"}', value: 1}
          - {labels: '{alertname="QmixDiskLow", instance="faulty"}', value: 1}
          - {labels: '{alertname="QmixRefusing", instance="faulty"}', value: 1}
          - {labels: '{alertname="QmixEpochStalled", instance="faulty"}', value: 1}
          - {labels: '{alertname="QmixBatchBacklog", instance="faulty"}', value: 1}
          - {labels: '{alertname="QmixCatchingUp", instance="faulty"}', value: 1}
          - {labels: '{alertname="QmixAlarm", instance="faulty"}', value: 1}
          - {labels: '{alertname="QmixLinksFailed", instance="faulty"}', value: 1}
          - {labels: '{alertname="QmixLinkOverflows", instance="faulty"}', value: 1}
          - {labels: '{alertname="QmixSlowDisk", instance="faulty"}', value: 1}
          - {labels: '{alertname="QmixMemberBusy", instance="faulty"}', value: 1}
          - {labels: '{alertname="QmixOldDirectory", instance="faulty"}', value: 1}
  - name: A reseed is overdue after two days
    interval: 1m
    input_series:
      - {series: 'qmix_seed_generation{job="qmix", instance="healthy"}', values: 1x1500 2x1500}
      - {series: 'qmix_seed_generation{job="qmix", instance="faulty"}', values: 1x3000}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 49h
        exp_samples:
          - {labels: '{alertname="QmixReseedOverdue", instance="faulty"}', value: 1}
  - name: A drained cascade changes no keys
    interval: 1m
    input_series:
      - {series: 'qmix_draining{job="qmix", instance="drained", cascade="0"}', values: 1x3000}
      - {series: 'qmix_epoch{job="qmix", instance="drained", cascade="0"}', values: 7x3000}
      - {series: 'qmix_seed_generation{job="qmix", instance="drained", cascade="0"}', values: 1x3000}
    promql_expr_test:
      - expr: ALERTS
        eval_time: 49h
        exp_samples: []

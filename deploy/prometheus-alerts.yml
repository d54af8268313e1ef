# Alert rules for relays that are scraped under the job name "qmix". See docs/monitoring.md.
groups:
  - name: qmix
    rules:
      - alert: QmixRelayDown
        expr: up{job="qmix"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The relay does not answer. Check the process and its public port.
      - alert: QmixMemberLying
        expr: max_over_time(qmix_lying_members[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: A member of the group sent wrong data. Run qmix status and tell the authority.
      - alert: QmixDiskLow
        expr: qmix_disk_low == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Disk space is low or writes fail. Add space, or an archive on an exit relay.
      - alert: QmixRefusing
        expr: qmix_refusing == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The gateway refuses tips. Run qmix status for the reason.
      - alert: QmixEpochStalled
        expr: qmix_epoch == qmix_epoch offset 30m
        labels: {severity: critical}
        annotations:
          summary: Layer keys have not changed for 30 minutes. Run qmix status.
      - alert: QmixReseedOverdue
        expr: qmix_seed_generation == qmix_seed_generation offset 2d
        labels: {severity: warning}
        annotations:
          summary: The group has not reseeded for 2 days. Run qmix status.
      - alert: QmixBatchBacklog
        expr: qmix_open_batch - qmix_retired_batch > 20
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Over 20 batches have not left the group. Run qmix status.
      - alert: QmixCatchingUp
        expr: qmix_catching_up == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The member does not sign or store everything yet. Check its CPU, link and disk.
      - alert: QmixAlarm
        expr: qmix_alarms > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The relay has an alarm. Read its log.
      - alert: QmixLinksFailed
        expr: qmix_failed_links > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Some peers are unreachable. Check the peer port and run qmix status.
      - alert: QmixLinkOverflows
        expr: increase(qmix_link_overflows_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Send queues keep overflowing. Check the relay's bandwidth.
      - alert: QmixSlowDisk
        expr: histogram_quantile(0.99, rate(qmix_commit_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of disk syncs take more than 0.1 s, which delays every vote.
      - alert: QmixMemberBusy
        expr: rate(qmix_member_busy_seconds_total[5m]) > 0.7
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The protocol threads are busy over 70% of the time. Use a faster CPU.
      - alert: QmixOldDirectory
        expr: qmix_directory_version < scalar(max(qmix_directory_version))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Another relay has a newer directory. Check this relay's release and mirror.

# Alert rules for Prometheus. They expect each node's /metrics under the job "hawser": see monitoring.md.
groups:
  - name: hawser
    rules:
      - alert: HawserNodeSilent
        expr: up{job="hawser"} == 0
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} does not answer, or does not serve" }
      - alert: HawserAlarm
        expr: hawser_alarms{kind!~"destruction|damaged-history|older-than-log"} > 0
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} has the alarm {{ $labels.kind }}: see `hawser status`" }
      - alert: HawserDestruction
        expr: hawser_alarms{kind="destruction"} > 0
        labels: { severity: critical }
        annotations: { summary: "One user has overwritten or deleted very much: see `hawser status` on {{ $labels.instance }}" }
      - alert: HawserDiskLow
        expr: hawser_disk_free_bytes / hawser_disk_size_bytes < 0.15
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left" }
      - alert: HawserWorkUnsent
        expr: time() - hawser_oldest_unsent_timestamp_seconds > 86400
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "Work has been only at the site of {{ $labels.instance }} for {{ $value | humanizeDuration }}" }
      - alert: HawserSiteAway
        expr: time() - hawser_peer_last_contact_timestamp_seconds > 21 * 86400 and hawser_peer_out_of_touch == 1
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.site }} has not been heard of for {{ $value | humanizeDuration }}" }
      - alert: HawserReclaimingHeldBack
        expr: hawser_reclaiming_waits == 1
        for: 2d
        labels: { severity: warning }
        annotations: { summary: "No site can drop old history until {{ $labels.site }} has caught up, or is retired" }
      - alert: HawserConflictsOpen
        expr: hawser_open_conflicts > 0
        for: 3d
        labels: { severity: info }
        annotations: { summary: "{{ $value }} conflicts are open: see `hawser conflicts`" }
      - alert: HawserScrubOverdue
        expr: time() - hawser_last_scrub_timestamp_seconds > 21 * 86400
        for: 1h
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has not checked its disk for {{ $value | humanizeDuration }}: run `hawser verify`" }
      - alert: HawserBackupOverdue
        expr: time() - hawser_last_backup_timestamp_seconds > 3 * 86400
        for: 1h
        labels: { severity: warning }
        annotations: { summary: "The last whole backup on {{ $labels.instance }} is {{ $value | humanizeDuration }} old: see what `hawser backup create` says" }
      - alert: HawserQuotaNearlyFull
        expr: hawser_quotas_nearly_full > 0
        for: 15m
        labels: { severity: info }
        annotations: { summary: "{{ $value }} users or folders have nine tenths of their quota: see `hawser quota`" }
      - alert: HawserBudgetNearlyUsed
        expr: hawser_link_budget_used_bytes / hawser_link_budget_bytes > 0.9
        labels: { severity: warning }
        annotations: { summary: "The site of {{ $labels.instance }} has used {{ $value | humanizePercentage }} of its link's budget: see `hawser link`" }

# Example Prometheus rules. docs/operating.md says what to do about each.
# Counts are rounded up to a multiple of 8, so only compare them with that in mind.
groups:
  - name: hopscotch
    rules:
      - alert: ReserveLow
        expr: min(hopscotch_council_reserve_share) < 0.10
        for: 10m
        labels: {severity: page}
        annotations:
          summary: Under a tenth of the relays are known to no client.

      - alert: HomesWaiting
        expr: max(hopscotch_council_homes_waiting) > 8
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Homes have lost their relay, and the reserve or the refill budget cannot give them another.

      - alert: BlockingWave
        expr: |
          max(sum by (instance) (increase(hopscotch_council_cut_off_total[10m])))
            - (max(sum by (instance) (increase(hopscotch_council_cut_off_total[1d] offset 10m))) / 144 or vector(0))
            > 0.01 * max(hopscotch_council_users) + 64
        labels: {severity: page}
        annotations:
          summary: In ten minutes, over 1% more users than usual could not reach a relay that is up.

      - alert: PeopleWaiting
        expr: |
          max(hopscotch_council_people_waiting{over="1m0s"}) > 8 + max(hopscotch_council_users) / 1000
            or sum(hopscotch_lifeline_people{over="5m0s"}) > 8 * count(hopscotch_lifeline_portals) + (max(hopscotch_council_users) / 1000 or vector(0))
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Over a thousandth of the users have had no relay for minutes.

      - alert: FewRelaysOnTLS
        expr: |
          max(sum by (instance) (hopscotch_council_carrier_relays{carrier=~"tls|web"}))
            < max(sum by (instance) (hopscotch_council_carrier_relays)) / 8
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: Under an eighth of the relays speak TLS at port 443, which is all that strict lines pass.

      - alert: CouncilStalled
        # Members that are down have no series. Then only a portal can say that the council is well.
        expr: |
          min(hopscotch_council_commit_age_seconds) > 60
            or (count(last_over_time(hopscotch_council_commit_age_seconds[1d])) or count(hopscotch_portal_council_reachable))
              unless count(hopscotch_council_commit_age_seconds)
              unless max(hopscotch_portal_council_reachable) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The council decides nothing, so newcomers and refills wait.

      - alert: DirectoriesRunningOut
        expr: hopscotch_gateway_epochs_ahead < 8 or hopscotch_portal_epochs_ahead < 8 or hopscotch_council_directories_ahead < 8
        for: 30m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has directories for only {{ $value }} more epochs. Lookups stop when they run out."

      - alert: ReplicasMissing
        expr: hopscotch_node_worst_shard_missing >= 3
        for: 2m # Nodes notice only at a shard's next write, which takes about three more.
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot reach three of a shard's eight replicas. With a fourth, its lookups stop."

      - alert: GatewayShedding
        expr: rate(hopscotch_gateway_requests_total{outcome="shed"}[5m]) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is turning requests away."

      - alert: LifelineBudgetLow
        expr: hopscotch_lifeline_spent_today_bytes > hopscotch_lifeline_budget_bytes / 4
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has spent a quarter of today's budget, and now gives each user only a share of the rest."

      - alert: Unhealthy
        expr: hopscotch_healthy == 0 or up{job="hopscotch"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down or unhealthy. Its /healthz says why."

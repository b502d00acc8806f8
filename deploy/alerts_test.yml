# promtool test rules deploy/alerts_test.yml
# Each alert is quiet at first, fires when its trouble has lasted, and spares a healthy instance.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'hopscotch_council_reserve_share{instance="a"}', values: 0.25x10 0.05x20}
    alert_rule_test:
      - {eval_time: 15m, alertname: ReserveLow}
      - eval_time: 25m
        alertname: ReserveLow
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: Under a tenth of the relays are known to no client.}

  - interval: 1m
    input_series:
      - {series: 'hopscotch_council_homes_waiting{instance="a"}', values: 8x20 16x20}
    alert_rule_test:
      - {eval_time: 20m, alertname: HomesWaiting}
      - eval_time: 40m
        alertname: HomesWaiting
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "Homes have lost their relay, and the reserve or the refill budget cannot give them another."}

  # A wave that is over in a minute pages nobody.
  - interval: 1m
    input_series:
      - {series: 'hopscotch_council_users{instance="a"}', values: 10000x20}
      - {series: 'hopscotch_council_people_waiting{instance="a",over="0s"}', values: 3000x20}
      - {series: 'hopscotch_council_people_waiting{instance="a",over="1m0s"}', values: 8x10 96x9}
    alert_rule_test:
      - {eval_time: 10m, alertname: PeopleWaiting}
      - eval_time: 13m
        alertname: PeopleWaiting
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Over a thousandth of the users have had no relay for minutes."}

  # Refills are not blocking, however many there are.
  - interval: 1m
    input_series:
      - {series: 'hopscotch_council_users{instance="a"}', values: 10000x40}
      - {series: 'hopscotch_council_questions_total{instance="a",prospect="due"}', values: 0+800x40}
      - {series: 'hopscotch_council_cut_off_total{instance="a",carrier="tls"}', values: 0+8x20 240+80x19}
    alert_rule_test:
      - {eval_time: 20m, alertname: BlockingWave}
      - eval_time: 30m
        alertname: BlockingWave
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "In ten minutes, over 1% more users than usual could not reach a relay that is up."}

  - interval: 1m
    input_series:
      - {series: 'hopscotch_council_carrier_relays{instance="a",carrier="tls"}', values: 200x70 96x70}
      - {series: 'hopscotch_council_carrier_relays{instance="a",carrier="tls elsewhere"}', values: 800x140}
    alert_rule_test:
      - {eval_time: 70m, alertname: FewRelaysOnTLS}
      - eval_time: 135m
        alertname: FewRelaysOnTLS
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "Under an eighth of the relays speak TLS at port 443, which is all that strict lines pass."}

  # Every member that is scraped goes down, and later the rest.
  - interval: 1m
    input_series:
      - {series: 'hopscotch_council_commit_age_seconds{instance="a"}', values: 2x5 stale}
      - {series: 'hopscotch_portal_council_reachable{instance="p"}', values: 1x10 0x10}
    alert_rule_test:
      - {eval_time: 10m, alertname: CouncilStalled}
      - eval_time: 13m
        alertname: CouncilStalled
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "The council decides nothing, so newcomers and refills wait."}

  # One member that lags is not a stall.
  - interval: 1m
    input_series:
      - {series: 'hopscotch_council_commit_age_seconds{instance="a"}', values: 2+60x20}
      - {series: 'hopscotch_council_commit_age_seconds{instance="b"}', values: 2x10 62+60x9}
    alert_rule_test:
      - {eval_time: 10m, alertname: CouncilStalled}
      - eval_time: 13m
        alertname: CouncilStalled
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "The council decides nothing, so newcomers and refills wait."}

  - interval: 1m
    input_series:
      - {series: 'hopscotch_gateway_epochs_ahead{instance="well"}', values: 13x50}
      - {series: 'hopscotch_gateway_epochs_ahead{instance="gateway"}', values: 13x10 7x40}
      - {series: 'hopscotch_portal_epochs_ahead{instance="portal"}', values: 13x10 6x40}
      - {series: 'hopscotch_council_directories_ahead{instance="member"}', values: 13x10 5x40}
    alert_rule_test:
      - {eval_time: 30m, alertname: DirectoriesRunningOut}
      - eval_time: 45m
        alertname: DirectoriesRunningOut
        exp_alerts:
          - exp_labels: {severity: page, instance: gateway}
            exp_annotations: {summary: gateway has directories for only 7 more epochs. Lookups stop when they run out.}
          - exp_labels: {severity: page, instance: portal}
            exp_annotations: {summary: portal has directories for only 6 more epochs. Lookups stop when they run out.}
          - exp_labels: {severity: page, instance: member}
            exp_annotations: {summary: member has directories for only 5 more epochs. Lookups stop when they run out.}

  - interval: 1m
    input_series:
      - {series: 'hopscotch_node_worst_shard_missing{instance="idle"}', values: 0x20}
      - {series: 'hopscotch_node_shards{instance="a"}', values: 2x20}
      - {series: 'hopscotch_node_worst_shard_missing{instance="a"}', values: 2x10 3x10}
    alert_rule_test:
      - {eval_time: 10m, alertname: ReplicasMissing}
      - eval_time: 20m
        alertname: ReplicasMissing
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations: {summary: "a cannot reach three of a shard's eight replicas. With a fourth, its lookups stop."}

  - interval: 1m
    input_series:
      - {series: 'hopscotch_gateway_requests_total{instance="a",outcome="served"}', values: 0+6000x30}
      - {series: 'hopscotch_gateway_requests_total{instance="a",outcome="shed"}', values: 0+8x10 680+600x19}
    alert_rule_test:
      - {eval_time: 10m, alertname: GatewayShedding}
      - eval_time: 20m
        alertname: GatewayShedding
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, outcome: shed}
            exp_annotations: {summary: a is turning requests away.}

  - interval: 1m
    input_series:
      - {series: 'hopscotch_lifeline_spent_today_bytes{instance="a"}', values: 0+20x20}
      - {series: 'hopscotch_lifeline_budget_bytes{instance="a"}', values: 1000x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: LifelineBudgetLow}
      - eval_time: 20m
        alertname: LifelineBudgetLow
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: "a has spent a quarter of today's budget, and now gives each user only a share of the rest."}

  - interval: 1m
    input_series:
      - {series: 'hopscotch_healthy{instance="a",check="node"}', values: 1x10 0x10}
      - {series: 'up{instance="b",job="hopscotch"}', values: 1x10 0x10}
      - {series: 'up{instance="c",job="other"}', values: 0x20}
    alert_rule_test:
      - {eval_time: 13m, alertname: Unhealthy}
      - eval_time: 20m
        alertname: Unhealthy
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, check: node}
            exp_annotations: {summary: a is down or unhealthy. Its /healthz says why.}
          - exp_labels: {severity: ticket, instance: b, job: hopscotch}
            exp_annotations: {summary: b is down or unhealthy. Its /healthz says why.}

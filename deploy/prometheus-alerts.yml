# Prometheus alert rules. They expect the scrape job name `delmora`; see docs/monitoring.md.
groups:
  - name: delmora
    rules:
      - alert: DelmoraValidatorDown
        expr: up{job="delmora"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The validator does not answer scrapes.
      - alert: DelmoraHalted
        # A rejoining validator is exempt only while its peers are ahead.
        expr: >-
          changes(delmora_finalized_slot[1m]) == 0
          unless (delmora_caught_up == 0 and delmora_network_finalized_slot > delmora_finalized_slot)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No slot was finalized for a minute. /readyz gives the reason.
      - alert: DelmoraNoQuorum
        expr: delmora_quorum_reachable == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Fewer than a quorum of validators respond to this one.
      - alert: DelmoraDiskFailing
        expr: delmora_disk_failing == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: A disk operation keeps failing. Check free space and the log.
      - alert: DelmoraDiskFilling
        expr: >-
          delmora_disk_available_bytes < 0.1 * delmora_disk_size_bytes
          or (predict_linear(delmora_disk_available_bytes[1h], 24 * 3600) < 0 and delmora_disk_available_bytes < 0.5 * delmora_disk_size_bytes)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The disk of data_dir is 90% full, or fills within a day.
      - alert: DelmoraStateLost
        expr: delmora_awaiting_signing_floor == 1 or delmora_finalized_slot < delmora_signing_floor
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The validator lost its state and still does not sign.
      - alert: DelmoraCatchingUp
        expr: delmora_caught_up == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The validator has not finished its rejoin, so its API answers 503.
      - alert: DelmoraBehind
        expr: delmora_network_finalized_slot - delmora_finalized_slot > 64 and delmora_caught_up == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The validator is more than 64 slots behind its peers.
      - alert: DelmoraSlowFinality
        expr: histogram_quantile(0.99, rate(delmora_api_finality_seconds_bucket[5m])) > 1.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The p99 from a transfer's first admission to its answer is over 1.5 s.
      - alert: DelmoraIdQuotaFilling
        expr: delmora_api_id_quota_ratio > 0.5 or delmora_api_id_quota_remaining_seconds < 30 * 86400
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Member {{ $labels.member }} is using up its permanent ids. Move it to dated ids, or raise its quota.
      - alert: DelmoraIdQuotaNearlyUsed
        expr: delmora_api_id_quota_ratio > 0.9
        labels: { severity: critical }
        annotations:
          summary: Member {{ $labels.member }} has used 90% of the permanent ids that its quota leaves for payments. At 100%, its payments with such ids are refused.
      - alert: DelmoraFrequentFallback
        expr: >-
          rate(delmora_core_events_total{event="certified_in_fast_path"}[5m])
          / ignoring (event) sum without (event) (rate(delmora_core_events_total{event=~"certified_in_.+"}[5m]))
          < 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Over 20% of slots miss the fast path, so many leaders are down or slow.
      - alert: DelmoraOverloaded
        expr: sum without (status) (rate(delmora_api_transfer_results_total{status="overloaded"}[2m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Transfers keep being refused as overloaded.
      - alert: DelmoraClockOffset
        expr: abs(delmora_clock_offset_seconds) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The clock differs from the peers' by over 0.5 s. Check NTP.
      - alert: DelmoraWalLarge
        expr: delmora_wal_bytes > 2e9
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The WAL exceeds 2 GB, so the archive is not being synced.
      - alert: DelmoraMemoryHigh
        expr: process_resident_memory_bytes{job="delmora"} > 800e6
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Resident memory exceeds 800 MB.
      - alert: DelmoraDuplicateKey
        expr: delmora_duplicate_key == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: Two processes use this validator's key. Stop one at once.
      - alert: DelmoraNoFaultMargin
        expr: delmora_fault_margin <= 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: At most a quorum of validators respond and can sign, so one more failure halts the chain, or it is halted.
      - alert: DelmoraHistoryAtRisk
        expr: delmora_history_margin < 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Fewer than a quorum of validators can sign and store the whole chain. Replace no disk and stop no leaving validator.
      - alert: DelmoraPeerNotResponding
        expr: delmora_peer_responsive == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Validator {{ $labels.peer }} does not respond or cannot sign.
      - alert: DelmoraPeerBanned
        expr: increase(delmora_peer_bans_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: Validator {{ $labels.peer }} provably misbehaved.
      - alert: DelmoraPeerDuplicateKey
        expr: delmora_peer_duplicate_key == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: Two processes use the key of validator {{ $labels.peer }}.
      - alert: DelmoraColdStoreFailing
        expr: avg_over_time(delmora_cold_store_failing[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The cold store fails or hangs, so the local disk fills and old blocks are unreadable.
      - alert: DelmoraArchiveUnreadable
        expr: delmora_archive_unreadable_segments > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A local segment cannot be read, and is not repaired. The log names the file.
      - alert: DelmoraDataDamaged
        expr: increase(delmora_archive_damaged_slots_total[1h]) > 0 or increase(delmora_index_repaired_pages_total[1h]) > 0 or increase(delmora_index_lost_tables_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: Stored data was found damaged. It is repaired, but check the device.
      - alert: DelmoraRestoreStalled
        expr: delmora_archive_missing_slots > 0 and delta(delmora_archive_missing_slots[5m]) >= 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Missing blocks are not being restored.
      - alert: DelmoraCertificateExpiring
        expr: delmora_api_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: critical }
        annotations:
          summary: A certificate of api.tls expires within 14 days.
      - alert: DelmoraClientCertificateExpiring
        expr: delmora_api_client_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: A connected client's certificate expires within 14 days.
      - alert: DelmoraTlsReloadFailing
        expr: delmora_api_tls_reload_failing == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: A file of api.tls is invalid, so a renewal or revocation is not in force.

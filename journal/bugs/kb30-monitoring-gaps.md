# KB30: no alert for a filling disk, or for a halt after a restart

- **Found by** a model's review of the documents against the alert rules.
- **Symptom.** Nothing warned before a disk was full. `DelmoraHalted` was silent on a validator that restarted in a halt.
- **Cause.** The validator exported no free space. The halt rule required a completed rejoin, which a halt prevents.
- **Fix.** `delmora_disk_available_bytes` and `delmora_disk_size_bytes` feed the new alert `DelmoraDiskFilling`. `DelmoraHalted` exempts a rejoining validator only while its peers are ahead.
- **Rejected.** Measuring at the scrape, which would block the API while the file system hangs.
- **Tests.** The instances `restarted-in-halt`, `disk-nearly-full` and `disk-filling` in `deploy/prometheus-alerts.test.yml`, and `alert_rules_and_dashboard_use_exported_metrics`.
- **Cost.** One `statvfs` every 10 s.

#!/usr/bin/env bash
# Times the banking commands against a running devnet: time-commands.sh BINARY DEVNET_DIRECTORY ROW_COUNT
set -euo pipefail
binary=$(realpath "$1") devnet=$(realpath "$2") row_count=$3
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
cd "$directory"

time_command() {
  local TIMEFORMAT="wall %2R s, user %2U s, system %2S s: $*"
  time "$binary" "$@" --devnet "$devnet" >output.log 2>&1 || { cat output.log; exit 1; }
}

awk -v count="$row_count" -v prefix="R$(date +%s%N)" 'BEGIN {
  print "id,creditor_member,amount,currency,remittance"
  for (row = 0; row < count; row++) printf "%s-%d,1,12.50,EUR,R%088d\n", prefix, row, row
}' >payments.csv
date=$(date -u +%FT%TZ)

time_command transfer submit payments.csv --date "$date" --output results.csv
read -r from to < <(awk -F, 'NR > 1 { print $5 }' results.csv | sort -nu | sed -n '1p;$p' | xargs)
time_command transfer submit payments.csv --date "$date"
time_command transfer status payments.csv --date "$date"
time_command transfer status payments.csv --date "$date" --receipts receipts.jsonl
time_command verify --receipts receipts.jsonl
time_command blocks --from "$from" --to "$to" --output blocks.jsonl
time_command blocks --from "$from" --to "$to" --output blocks.csv
time_command verify blocks.jsonl
time_command reconcile --from "$from" --to "$to"
time_command reconcile --from "$from" --to "$to" --compare payments.csv --date "$date"

#!/usr/bin/env bash
# Performs one machine's part of a list of runs, at fixed times. See "Real machines" in docs/testbed.md.
set -euo pipefail

usage='usage: run-schedule.sh --hosts HOST:REGION,... --start UNIX_SECONDS --planner BINARY --output DIR --data DIR
  (--validator INDEX | --region REGION [--shard I/K] | --dry-run) [--seed SEED] "NAME BINARY SCENARIO SECONDS [OPTION...]"...'
readonly NFT_TABLE='inet delmora_testbed' PORTS='{ 7000-7009, 8000-8009 }'
# Validators start and link before the genesis time. Banks connect between it and the load.
readonly VALIDATOR_SETUP_MS=3000 BANK_SETUP_MS=2000
# The rest of a longer --setup precedes the genesis time. Validators that start after it count as failed
# leaders, which suspends central leaders for ten minutes.
readonly MAX_BANK_SETUP_MS=10000
# The least time before the load in which a machine can still join a run.
readonly MIN_SETUP_MS=1000
readonly STOP_TIMEOUT_MS=1000
readonly USAGE_COLUMNS='time_ms busy_ticks idle_ticks steal_ticks sent_bytes retransmitted_segments disk_busy_ms read_bytes written_bytes opened_connections open_connections'

fail() {
  echo "run-schedule.sh: $*" >&2
  exit 1
}

get_time_ms() { echo $((${EPOCHREALTIME/[.,]/} / 1000)); }

format_time() { date -u -d "@$(($1 / 1000))" +%T; }

# Prints the seconds until Unix time $1 (ms). The result is positive, because 0 disables `timeout`.
get_seconds_until() {
  local delay_ms=$(($1 - $(get_time_ms)))
  ((delay_ms > 0)) || delay_ms=1
  printf '%d.%03d' $((delay_ms / 1000)) $((delay_ms % 1000))
}

# `wait` lets a trap interrupt the sleep.
sleep_until() {
  sleep "$(get_seconds_until "$1")" &
  wait $!
}

stop_jobs() {
  jobs -p | xargs -r kill 2>/dev/null || true
  wait
}

list_plan_values() { sed -n "s/^$1 //p" <<<"$plan"; }

# Sets the variables of the run that item $1 describes and that begins at Unix time $2 (ms).
parse_item() {
  local seconds options option setup_s=7 audit_s=3 drain_s=3
  read -r name binary scenario seconds options <<<"$1"
  [[ $name =~ ^[[:alnum:]][[:alnum:]._-]*$ && -n $seconds ]] ||
    fail "item is \"$1\", expected NAME BINARY SCENARIO SECONDS [OPTION...]"
  harness=$binary timing_flags=() network_flags=() load_flags=() environment=()
  [[ $seconds == - ]] || timing_flags+=("--duration=$seconds")
  read -ra options <<<"$options"
  for option in "${options[@]}"; do
    case $option in
      --setup=*) setup_s=${option#*=} ;;
      --audit=*) audit_s=${option#*=} ;;
      --drain-timeout=*) drain_s=${option#*=} ;;
      --harness=*) harness=${option#*=} ;;
      --env=*=*) environment+=("${option#*=}") ;;
      --warmup=*) timing_flags+=("$option") ;;
      --set=* | --max-block-bytes=* | --backup-views=* | --vote-routing=* | --batch-routing=* | --prefilled-ids=*) network_flags+=("$option") ;;
      --rate=* | --validity-ms=* | --banks=* | --transfer-bytes=* | --signing=* | --home-validator=* | --random-ids) load_flags+=("$option") ;;
      *) fail "$name: unknown option $option" ;;
    esac
  done
  [[ $setup_s =~ ^[1-9][0-9]*$ && $audit_s =~ ^[1-9][0-9]*$ ]] ||
    fail "$name: --setup is $setup_s and --audit is $audit_s, expected positive integers"
  [[ -x $binary && -x $harness ]] || fail "$name: $binary or $harness is not executable"
  binary=$(realpath "$binary") harness=$(realpath "$harness")
  timing_flags+=("--drain-timeout=$drain_s")
  plan=$("$planner" testbed plan --scenario "$scenario" --validators ${#hosts[@]} "${timing_flags[@]}" "${network_flags[@]}") ||
    fail "$name: invalid scenario or options"
  load_start_ms=$(($2 + setup_s * 1000))
  genesis_ms=$(($(list_plan_values prefilled_ids) > 0 ? load_start_ms - BANK_SETUP_MS : $2 + VALIDATOR_SETUP_MS))
  ((genesis_ms >= load_start_ms - MAX_BANK_SETUP_MS)) || genesis_ms=$((load_start_ms - MAX_BANK_SETUP_MS))
  drain_end_ms=$((load_start_ms + $(list_plan_values drain_end_ms)))
  end_ms=$((drain_end_ms + audit_s * 1000))
}

deploy_network() {
  local deployed_scenario=$scenario
  # An older binary cannot parse a scenario that needs a newer harness.
  [[ $harness == "$binary" ]] || deployed_scenario=healthy
  "$binary" testbed deploy --dir "$work_directory/network" --data-root "$work_directory/data" --scenario "$deployed_scenario" \
    --seed "$seed" --genesis-time-ms "$genesis_ms" "${network_flags[@]}" "${hosts[@]}"
}

# Drops the packets that this machine receives from senders $4, from offset $2 to offset $3, in nftables chain $1.
drop_packets() {
  local chain="$NFT_TABLE $1" source='' index address addresses=''
  if [[ $4 != all ]]; then
    for index in ${4//,/ }; do
      read -r address _ < <(getent ahostsv4 "${hosts[index]%:*}") || fail "cannot resolve ${hosts[index]%:*}"
      addresses+=$address,
    done
    source="ip saddr { $addresses }"
  fi
  sleep_until $((load_start_ms + $2))
  nft "add table $NFT_TABLE; add chain $chain { type filter hook input priority 0; };
    add rule $chain iif != lo $source meta l4proto { tcp, udp } th dport $PORTS drop;
    add rule $chain iif != lo $source meta l4proto { tcp, udp } th sport $PORTS drop"
  if [[ $3 == - ]]; then sleep_until "$drain_end_ms"; else sleep_until $((load_start_ms + $3)); fi
  nft "flush chain $chain"
}

# Prints the cumulative clock ticks of the machine's states, and of this run's validators by thread name.
read_cpu_ticks() {
  local pid
  awk '$1 == "cpu" { print "idle", $5 + $6; print "steal", $9 }' /proc/stat
  for pid in $(pgrep -f "validator --config $work_directory/"); do cat "/proc/$pid/task/"*/stat 2>/dev/null || true; done |
    awk -F '[()]' '{ split($3, fields, " "); ticks[$2] += fields[12] + fields[13] } END { for (name in ticks) print name, ticks[name] }'
}

# Prints the mean cores of each entry of `read_cpu_ticks` during the measurement.
measure_cpu() {
  local from_ms=$((load_start_ms + $(list_plan_values warmup_ms))) duration_ms initial_ticks
  duration_ms=$(list_plan_values duration_ms)
  sleep_until "$from_ms"
  initial_ticks=$(read_cpu_ticks)
  sleep_until $((from_ms + duration_ms))
  read_cpu_ticks | awk -v core_ticks=$((duration_ms * $(getconf CLK_TCK) / 1000)) \
    'NR == FNR { initial[$1] = $2; next } { printf "%s %.3f\n", $1, ($2 - initial[$1]) / core_ticks }' <(echo "$initial_ticks") -
}

# Prints the validator's metrics at the end of the load, or nothing if it does not answer.
scrape_metrics() {
  local network=$work_directory/network url
  url=$(grep -o 'https://[^"]*' "$network/addresses.json" | sed -n "$((validator + 1))p")
  sleep_until $((load_start_ms + $(list_plan_values warmup_ms) + $(list_plan_values duration_ms)))
  curl --silent --max-time 1 --noproxy '*' --cacert "$network/tls/ca.pem" --cert "$network/tls/client.pem" --key "$network/tls/client-key.pem" \
    "${url%/}/metrics" | grep -v '^#' || true
}

# Prints the machine's cumulative counters and its open TCP connections each second from the load's start, with the columns of `USAGE_COLUMNS`.
# The sent bytes are those of the busiest interface, so that a tunnel is not counted twice.
sample_machine() {
  local time_ms
  echo "$USAGE_COLUMNS"
  for ((time_ms = load_start_ms; time_ms <= drain_end_ms; time_ms += 1000)); do
    sleep_until "$time_ms"
    awk -v time_ms="$(get_time_ms)" '
      $1 == "cpu" { busy = $2 + $3 + $4 + $7 + $8; idle = $5 + $6; steal = $9 }
      FILENAME ~ /diskstats/ && $3 ~ /^([sv]d[a-z]+|nvme[0-9]+n[0-9]+)$/ { read += $6 * 512; written += $10 * 512; if ($13 > disk) disk = $13 }
      FILENAME ~ /net.dev/ && $1 ~ /:$/ && $1 != "lo:" && $10 > sent { sent = $10 }
      $1 == "Tcp:" && $2 ~ /^[0-9]/ { opened = $6 + $7; open = $10; retransmitted = $13 }
      END { printf "%s %d %d %d %.0f %d %d %.0f %.0f %d %d\n", time_ms, busy, idle, steal, sent, retransmitted, disk, read, written, opened, open }
    ' /proc/stat /proc/diskstats /proc/net/dev /proc/net/snmp
  done
}

# Stops the run's processes, keeps the validator's slot traces and the start and end of its log, and deletes its data.
clean_up_run() {
  local log
  set +e
  stop_jobs
  [[ -z $(list_plan_values drop) ]] || nft "add table $NFT_TABLE; delete table $NFT_TABLE"
  for log in "$work_directory"/network/validator-*/validator.log; do
    [[ -f $log ]] || continue
    { head -n 200 "$log"; tail -n +201 "$log" | tail -n 300; } | gzip >"$run_directory/$(basename "${log%/*}").log.gz"
  done
  [[ -z $validator ]] || gzip <"$work_directory/data/validator-$validator/slot-traces" >"$run_directory/$role.traces.gz"
  rm -rf "$work_directory" &
}

perform_run() {
  local command start_offset_ms end_offset_ms senders receivers kind pid pids=() cores core_count
  trap clean_up_run EXIT
  (($(get_time_ms) + MIN_SETUP_MS < load_start_ms)) || fail "too late for the load at $(format_time "$load_start_ms")"
  {
    echo "$harness"
    for kind in outage impairment; do
      list_plan_values $kind | while read -r start_offset_ms end_offset_ms receivers; do
        [[ $end_offset_ms != - ]] || end_offset_ms=''
        echo "--$kind=$((load_start_ms + start_offset_ms)):${end_offset_ms:+$((load_start_ms + end_offset_ms))}:$receivers"
      done
    done
  } >"$run_directory/report-arguments"
  deploy_network

  if [[ -n $validator ]]; then
    if (($(list_plan_values prefilled_ids) > 0)); then
      timeout "$(get_seconds_until "$load_start_ms")" "$binary" testbed prefill --scenario "$scenario" "${network_flags[@]}" \
        "$work_directory/data/validator-$validator" || fail "the prefill failed, or took longer than --setup"
      echo "the prefill ended $(get_seconds_until "$load_start_ms") s before the load"
    fi
    core_count=$(list_plan_values cores_per_validator)
    ((core_count > 0)) || core_count=2
    cores=$(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | awk -F- '{ for (core = $1; core <= $NF; core++) print core }' | tail -n "$core_count" | paste -sd,)
    command=(taskset -c "$cores" "$harness" testbed run --validator "$validator")
    [[ $harness == "$binary" ]] || command+=(--executable "$binary")
    (trap stop_jobs EXIT; scrape_metrics | gzip >"$run_directory/$role.metrics.gz") &
    pids+=($!)
  else
    command=("$harness" load --region "$region" --shard "$shard" "${load_flags[@]}")
  fi

  while read -r start_offset_ms end_offset_ms senders receivers; do
    [[ $receivers == all || ,$receivers, == *,$validator,* ]] || continue
    (trap stop_jobs EXIT; drop_packets "cut${#pids[@]}" "$start_offset_ms" "$end_offset_ms" "$senders") &
    pids+=($!)
  done < <(list_plan_values drop)
  (trap stop_jobs EXIT; measure_cpu >"$run_directory/$role.cpu") &
  pids+=($!)
  (trap stop_jobs EXIT; sample_machine >"$run_directory/$role.usage") &
  pids+=($!)
  timeout --foreground --preserve-status --kill-after $((STOP_TIMEOUT_MS / 1000)) "$(get_seconds_until "$end_ms")" \
    env "${environment[@]}" "${command[@]}" --dir "$work_directory/network" --scenario "$scenario" \
    --start-time-ms "$load_start_ms" --output "$run_directory/$role.records" "${timing_flags[@]}" &
  # Once the record file is complete, a validator that exceeds the stop timeout is no failure.
  wait $! || grep -q '^completed ' "$run_directory/$role.log" || fail "the command failed, or did not finish within --audit"
  for pid in "${pids[@]}"; do wait "$pid" || fail "a cut or the CPU measurement failed"; done
}

hosts=() start_s='' planner='' output_directory='' data_directory='' validator='' region='' shard=0/1 seed=1 is_dry_run=''
while [[ ${1-} == --* ]]; do
  [[ $1 != --dry-run ]] || { is_dry_run=1 && shift && continue; }
  (($# > 1)) || fail "$usage"
  case $1 in
    --hosts) IFS=, read -ra hosts <<<"$2" ;;
    --start) start_s=$2 ;;
    --planner) planner=$2 ;;
    --output) output_directory=$2 ;;
    --data) data_directory=$2 ;;
    --validator) validator=$2 ;;
    --region) region=$2 ;;
    --shard) shard=$2 ;;
    --seed) seed=$2 ;;
    *) fail "$usage" ;;
  esac
  shift 2
done
[[ $# -gt 0 && ${#hosts[@]} -gt 0 && $start_s =~ ^[1-9][0-9]{9}$ && -n $planner && -n $output_directory && -n $data_directory &&
  -n $validator$region$is_dry_run ]] || fail "$usage"
if [[ -n $validator ]]; then role=host-$validator; else role=load-$region-${shard%/*}; fi
mkdir -p "$data_directory"
data_directory=$(mktemp -d "$(realpath "$data_directory")/schedule.XXXXXX")
trap 'stop_jobs; rm -rf "$data_directory"' EXIT
ulimit -n "$(ulimit -Hn)"

declare -A seen_names
end_ms=$((start_s * 1000))
for item; do
  begin_ms=$end_ms
  parse_item "$item" "$begin_ms"
  [[ -z ${seen_names[$name]-} && ! -e $output_directory/$name ]] || fail "the name $name is repeated, or exists in $output_directory"
  seen_names[$name]=1
  echo "$(format_time "$begin_ms") to $(format_time "$end_ms") UTC, load at $((load_start_ms / 1000)): $item"
  list_plan_values external | sed 's/^/  not injected (start and end in ms after the load starts, effect): /'
  if [[ -n $is_dry_run ]]; then
    work_directory=$data_directory/$name
    deploy_network || fail "$name: $binary cannot deploy $scenario"
    "$harness" load "${load_flags[@]}" --help >/dev/null || fail "$name: invalid load options"
  elif [[ -n $(list_plan_values drop) ]]; then
    nft list tables >/dev/null || fail "$name cuts links, which requires nft and CAP_NET_ADMIN"
  fi
done
echo "$((end_ms / 1000 - start_s)) s in total, until $((end_ms / 1000))"
[[ -z $is_dry_run ]] || exit 0

exit_status=0 end_ms=$((start_s * 1000))
for item; do
  sleep_until "$end_ms"
  parse_item "$item" "$end_ms"
  run_directory=$output_directory/$name work_directory=$data_directory/$name
  mkdir -p "$run_directory" "$work_directory"
  perform_run >"$run_directory/$role.log" 2>&1 &
  if wait $!; then
    echo "$name: completed"
  else
    exit_status=1
    echo "$name: FAILED on $role: $(tail -n 2 "$run_directory/$role.log" | paste -sd' ')" | tee "$run_directory/$role.failed" >&2
  fi
done
exit $exit_status

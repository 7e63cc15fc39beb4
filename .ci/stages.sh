# Runs shell functions side by side as timed stages. `.ci/run` sources it.

stage_directory=$PWD/target/ci-stages
rm -rf "$stage_directory"
mkdir -p "$stage_directory"
stage_names=()

# Prints the numbers of the cores that this process may use, one on each line.
list_cores() {
  python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")'
}

# Tests on real time get three eighths of the cores to themselves. A small machine runs one stage at a time.
mapfile -t cores < <(list_cores)
all_cores=$(IFS=,; echo "${cores[*]}")
real_time_cores=$all_cores compute_cores=$all_cores is_parallel=false
if ((${#cores[@]} >= 16)); then
  real_time_count=$((${#cores[@]} * 3 / 8))
  real_time_cores=$(IFS=,; echo "${cores[*]:0:real_time_count}")
  compute_cores=$(IFS=,; echo "${cores[*]:real_time_count}")
  is_parallel=true
fi

# Waits for the named stages, and fails if one of them has failed.
wait_for_stages() {
  local name
  for name in "$@"; do
    until [ -e "$stage_directory/$name.result" ]; do sleep 0.5; done
    grep -q '^passed' "$stage_directory/$name.result" || return 1
  done
}

# Usage: start_stage FUNCTION CORES [STAGE...]. It runs once those earlier stages have passed.
start_stage() {
  local name=$1 stage_cores=$2
  shift 2
  stage_names+=("$name")
  (
    local status=skipped started_at=$SECONDS
    if wait_for_stages "$@"; then
      started_at=$SECONDS
      # `set -e` has no effect in a function whose status is tested, so the stage is a job.
      (taskset -pc "$stage_cores" $BASHPID >/dev/null; "$name") >"$stage_directory/$name.log" 2>&1 &
      wait $! && status=passed || status=FAILED
    fi
    printf '%-7s %-24s %4d s, from %4d s\n' "$status" "$name" $((SECONDS - started_at)) "$started_at" |
      tee "$stage_directory/$name.partial"
    mv "$stage_directory/$name.partial" "$stage_directory/$name.result"
  ) &
  $is_parallel || wait $!
}

# Prints the logs, those of failed stages last, and the times. Fails unless every stage has passed.
finish_stages() {
  local name status
  wait
  for status in passed FAILED; do
    for name in "${stage_names[@]}"; do
      if grep -q "^$status" "$stage_directory/$name.result"; then
        printf '\n==== %s: %s\n' "$name" "$status"
        sed -E '/^ +(Compiling|Checking|Downloaded|Downloading) /d' "$stage_directory/$name.log"
      fi
    done
  done
  printf '\n==== %d s in all\n' "$SECONDS"
  for name in "${stage_names[@]}"; do cat "$stage_directory/$name.result"; done
  wait_for_stages "${stage_names[@]}"
}

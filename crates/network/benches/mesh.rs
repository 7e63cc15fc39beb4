//! Measures a full mesh with one process per validator: CPU, memory, latency and delivery gaps.
//!
//! `cargo bench -p delmora-network --bench mesh -- --help` lists the options.

use std::io::{self, Read};
use std::net::{IpAddr, TcpListener};
use std::os::fd::{AsFd, OwnedFd};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use delmora_link_proxy::{Destination, LinkProxy, ProxyConfig, get_source_ip};
use delmora_network::{Config, Event, Lane, Network, Outgoing, Transport};
use delmora_types::dealer::deal_network;
use delmora_types::{Parameters, ValidatorIndex};
use nix::time::ClockId;
use parking_lot::Mutex;
use rand::Rng;

const COLUMNS: [&str; 11] = [
    "network_cpu_ms_per_s",
    "process_cpu_ms_per_s",
    "memory_growth_mb",
    "received_per_s",
    "received_mb_per_s",
    "latency_p1_ms",
    "latency_p50_ms",
    "latency_p99_ms",
    "vote_latency_p99_ms",
    "longest_gap_ms",
    "reset_count",
];

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 100)]
    validators: usize,
    /// Messages per second and validator: a third on the batch lane, the rest 200-byte votes.
    #[arg(long, default_value_t = 300)]
    rate: u32,
    #[arg(long, default_value_t = 30_000)]
    batch_bytes: usize,
    /// Messages per `send` call, to consecutive peers.
    #[arg(long, default_value_t = 10)]
    group_size: u32,
    #[arg(long, default_value_t = 5)]
    warmup_s: u64,
    #[arg(long, default_value_t = 8)]
    duration_s: u64,
    /// Routes the links through the link proxy with this one-way delay.
    #[arg(long)]
    proxy_delay_ms: Option<u64>,
    /// Cuts this many validators off in the proxy during the measurement.
    #[arg(long, default_value_t = 0, requires = "proxy_delay_ms")]
    frozen: usize,
    /// The address on which all validators listen.
    #[arg(long, default_value = "127.0.0.1")]
    listen_ip: IpAddr,
    /// An address that is routed to `listen_ip`, to dial instead of it (see `packet_path.py`).
    #[arg(long)]
    dial_ip: Option<IpAddr>,
    #[arg(long, hide = true)]
    bench: bool,
    #[arg(long, hide = true)]
    proxy_worker: bool,
    #[arg(long, hide = true)]
    index: Option<usize>,
    #[arg(long, hide = true, value_delimiter = ',')]
    addresses: Vec<String>,
    #[arg(long, hide = true, default_value_t = 0)]
    start_us: u64,
}

fn main() -> Result<()> {
    let options = Options::parse();
    match options.index {
        Some(index) => run_validator(&options, index),
        None if options.proxy_worker => Ok(delmora_link_proxy::run_worker()?),
        None => run_mesh(&options),
    }
}

fn read_clock_us() -> u64 {
    delmora_types::clock::get_unix_time().as_micros() as u64
}

fn sleep_until(time_us: u64) {
    thread::sleep(Duration::from_micros(
        time_us.saturating_sub(read_clock_us()),
    ));
}

fn read_cpu_ms(clock: ClockId) -> Result<f64> {
    Ok(Duration::from(clock.now()?).as_secs_f64() * 1e3)
}

fn read_peak_memory_mb(process: &str) -> Result<f64> {
    let status = fs::read_to_string(format!("/proc/{process}/status"))?;
    let value = status
        .split_whitespace()
        .skip_while(|word| *word != "VmHWM:")
        .nth(1);
    Ok(value.context("VmHWM is missing")?.parse::<f64>()? / 1e3)
}

fn get_quantile(values: &mut [f64], quantile: f64) -> f64 {
    values.sort_by(f64::total_cmp);
    let index = (values.len().saturating_sub(1) as f64 * quantile) as usize;
    values.get(index).copied().unwrap_or(f64::NAN)
}

fn run_mesh(options: &Options) -> Result<()> {
    let count = options.validators;
    let listeners: Vec<_> = (0..count)
        .map(|_| TcpListener::bind((options.listen_ip, 0)))
        .collect::<Result<_, _>>()?;
    let mut addresses: Vec<_> = listeners
        .iter()
        .map(TcpListener::local_addr)
        .collect::<Result<_, _>>()?;
    let dial_ip = options.dial_ip.unwrap_or(options.listen_ip);
    addresses
        .iter_mut()
        .for_each(|address| address.set_ip(dial_ip));
    let nodes = Vec::from_iter(0..count);
    let mut proxy = None;
    if let Some(delay_ms) = options.proxy_delay_ms {
        let destinations = addresses
            .iter()
            .enumerate()
            .map(|(node, &target)| Destination {
                node,
                target,
                default_source: None,
            });
        let proxy = proxy.insert(LinkProxy::start(&ProxyConfig {
            node_count: count,
            destinations: destinations.collect(),
            connection_count: 3 * count * (count - 1) / 2,
            worker_command: Some(vec![env::current_exe()?.into(), "--proxy-worker".into()]),
            seed: 1,
        })?);
        proxy.set_delay(&nodes, &nodes, Duration::from_millis(delay_ms))?;
        addresses = proxy.get_listen_addresses().to_vec();
    }
    let address_list = Vec::from_iter(addresses.iter().map(ToString::to_string)).join(",");
    let start_us = read_clock_us() + options.warmup_s * 1_000_000;
    let mut children = Vec::new();
    for (index, listener) in listeners.into_iter().enumerate() {
        let child = Command::new(env::current_exe()?)
            .args(env::args().skip(1))
            .args([
                format!("--index={index}"),
                format!("--start-us={start_us}"),
                format!("--addresses={address_list}"),
            ])
            .stdin(OwnedFd::from(listener))
            .stdout(Stdio::piped())
            .spawn()?;
        children.push(child);
    }
    if let Some(proxy) = &proxy {
        sleep_until(start_us);
        let (frozen, live) = nodes.split_at(options.frozen);
        proxy.partition(frozen, live)?;
        report_proxy(proxy, options.duration_s)?;
    }
    let mut columns = vec![Vec::new(); COLUMNS.len()];
    for (index, mut child) in children.into_iter().enumerate() {
        let mut output = String::new();
        child
            .stdout
            .take()
            .context("stdout is not piped")?
            .read_to_string(&mut output)?;
        ensure!(child.wait()?.success(), "validator {index} failed");
        for (column, value) in columns
            .iter_mut()
            .zip(output.split_whitespace())
            .filter(|_| index >= options.frozen)
        {
            column.push(value.parse()?);
        }
    }
    for (name, values) in COLUMNS.iter().zip(&mut columns) {
        println!(
            "{name:22} median {:9.2}  max {:9.2}",
            get_quantile(values, 0.5),
            get_quantile(values, 1.0)
        );
    }
    Ok(())
}

fn report_proxy(proxy: &LinkProxy, duration_s: u64) -> Result<()> {
    let pids = proxy.get_worker_pids();
    let sum_cpu_ms = || -> Result<f64> {
        let clocks = pids
            .iter()
            .map(|&pid| ClockId::pid_cpu_clock_id(nix::unistd::Pid::from_raw(pid as i32)));
        clocks.map(|clock| read_cpu_ms(clock?)).sum()
    };
    let (before, initial_cpu_ms) = (proxy.get_statistics()?, sum_cpu_ms()?);
    thread::sleep(Duration::from_secs(duration_s));
    let after = proxy.get_statistics()?;
    println!(
        "proxy: {} workers, {} connections, {:.2} cores, {:.0} MB, {} chunks/s, {} MB/s, {:.2}% late timers",
        pids.len(),
        before.connection_count,
        (sum_cpu_ms()? - initial_cpu_ms) / 1e3 / duration_s as f64,
        pids.iter()
            .map(|pid| read_peak_memory_mb(&pid.to_string()))
            .sum::<Result<f64>>()?,
        (after.forwarded_chunks - before.forwarded_chunks) / duration_s,
        (after.forwarded_bytes - before.forwarded_bytes) / duration_s / 1_000_000,
        100.0 * (after.late_timer_count - before.late_timer_count) as f64
            / (after.timer_count - before.timer_count) as f64,
    );
    Ok(())
}

#[derive(Default)]
struct Observations {
    latencies_ms: Vec<f64>,
    vote_latencies_ms: Vec<f64>,
    received_bytes: usize,
    last_vote_us: u64,
    longest_gap_us: u64,
    reset_count: u32,
}

impl Observations {
    fn record_event(&mut self, event: Event, now_us: u64) {
        match event {
            Event::Message {
                payload,
                lane,
                mut permit,
                ..
            } => {
                let payload = payload.load_bytes(&mut permit).unwrap_or_default();
                let sent_us = payload
                    .first_chunk()
                    .map_or(0, |bytes| u64::from_be_bytes(*bytes));
                self.latencies_ms
                    .push(now_us.saturating_sub(sent_us) as f64 / 1e3);
                self.received_bytes += payload.len();
                if lane == Lane::Consensus {
                    self.record_vote(now_us);
                    self.vote_latencies_ms.extend(self.latencies_ms.last());
                }
            }
            Event::Reset { .. } => self.reset_count += 1,
            Event::Disconnected { .. } => {}
        }
    }

    fn record_vote(&mut self, now_us: u64) {
        self.longest_gap_us = self
            .longest_gap_us
            .max(now_us.saturating_sub(self.last_vote_us));
        self.last_vote_us = now_us;
    }
}

/// Prints one value per entry of `COLUMNS`. Standard input is the listening socket.
fn run_validator(options: &Options, index: usize) -> Result<()> {
    let validators: Vec<_> = options
        .addresses
        .iter()
        .map(|address| ("region", address))
        .collect();
    let dealt = deal_network(1, Parameters::new(0), &validators, 1)?;
    let listener = TcpListener::from(io::stdin().as_fd().try_clone_to_owned()?);
    let source_ip = options.proxy_delay_ms.map(|_| get_source_ip(index));
    let config = Config {
        listen: listener.local_addr()?,
        transport: Transport::Tcp,
        source_ip,
        peer_addresses: Default::default(),
        coalescing_interval_ms: 0,
    };
    let measured_us = options.start_us..options.start_us + options.duration_s * 1_000_000;
    let observations = Arc::new(Mutex::new(Observations {
        last_vote_us: measured_us.start,
        ..Default::default()
    }));
    let (recorder, recorded_us) = (Arc::clone(&observations), measured_us.clone());
    let handler = move |events: Vec<Event>| {
        let now_us = read_clock_us();
        if recorded_us.contains(&now_us) {
            events
                .into_iter()
                .for_each(|event| recorder.lock().record_event(event, now_us));
        }
    };
    let initial_memory_mb = read_peak_memory_mb("self")?;
    let key = dealt.validator_keys[index].get_secret_key();
    let own_index = dealt
        .genesis
        .get_validators()
        .iter()
        .find(|info| info.public_key == key.get_public_key())
        .expect("the key is dealt")
        .index;
    let network = Network::start_with_listener(
        listener,
        &config,
        delmora_network::Topology::from_genesis(&dealt.genesis, own_index),
        key,
        &std::env::temp_dir(),
        handler,
    )?;
    let read_cpu_clocks = || -> Result<_> {
        Ok((
            read_cpu_ms(ClockId::CLOCK_PROCESS_CPUTIME_ID)?,
            read_cpu_ms(ClockId::CLOCK_THREAD_CPUTIME_ID)?,
        ))
    };

    // The second before the measurement warms the connections up.
    generate_load(
        options,
        index,
        &network,
        measured_us.start - 1_000_000..measured_us.start,
    )?;
    let (initial_process_ms, initial_sender_ms) = read_cpu_clocks()?;
    generate_load(options, index, &network, measured_us.clone())?;
    let (process_ms, sender_ms) = read_cpu_clocks()?;
    let (process_ms, sender_ms) = (
        process_ms - initial_process_ms,
        sender_ms - initial_sender_ms,
    );
    sleep_until(measured_us.end + 1_000_000);

    let (mut observations, duration_s) = (observations.lock(), options.duration_s as f64);
    observations.record_vote(measured_us.end);
    let values: [f64; COLUMNS.len()] = [
        (process_ms - sender_ms) / duration_s,
        process_ms / duration_s,
        read_peak_memory_mb("self")? - initial_memory_mb,
        observations.latencies_ms.len() as f64 / duration_s,
        observations.received_bytes as f64 / 1e6 / duration_s,
        get_quantile(&mut observations.latencies_ms, 0.01),
        get_quantile(&mut observations.latencies_ms, 0.5),
        get_quantile(&mut observations.latencies_ms, 0.99),
        get_quantile(&mut observations.vote_latencies_ms, 0.99),
        observations.longest_gap_us as f64 / 1e3,
        observations.reset_count.into(),
    ];
    println!("{}", values.map(|value| value.to_string()).join(" "));
    Ok(())
}

/// Sends groups of timestamped messages at uniformly random intervals.
fn generate_load(
    options: &Options,
    index: usize,
    network: &Network,
    period_us: std::ops::Range<u64>,
) -> Result<()> {
    let (handle, mut random) = (network.get_handle(), rand::rng());
    let mean_interval_us = 1_000_000 * u64::from(options.group_size) / u64::from(options.rate);
    let (mut send_us, mut peer_offset) = (period_us.start, 0);
    for lane in [Lane::Consensus, Lane::Consensus, Lane::Batch]
        .into_iter()
        .cycle()
    {
        send_us += random.random_range(0..=2 * mean_interval_us);
        sleep_until(send_us.min(period_us.end));
        if send_us >= period_us.end {
            break;
        }
        let mut payload = vec![
            0;
            if lane == Lane::Batch {
                options.batch_bytes
            } else {
                200
            }
        ];
        payload[..8].copy_from_slice(&read_clock_us().to_be_bytes());
        let peers = (0..options.group_size).map(|_| {
            peer_offset = peer_offset % (options.validators - 1) + 1;
            ValidatorIndex(((index + peer_offset) % options.validators) as u16)
        });
        handle.send_messages([Outgoing {
            recipients: peers.collect(),
            lane,
            payload: payload.into(),
        }])?;
    }
    Ok(())
}

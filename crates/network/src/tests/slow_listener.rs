//! Slow TCP handshakes on loopback, without a privilege. The link proxy answers a SYN at once.

use std::collections::HashMap;
use std::net::TcpListener;
use std::os::fd::AsFd;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use nix::libc::{self, BPF_ABS, BPF_H, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET};
use nix::{setsockopt_impl, sockopt_impl};
use socket2::{SockFilter, SockRef};

/// Makes `listener` drop the packets of all other source ports.
pub fn allow_ports(listener: &impl AsFd, ports: impl IntoIterator<Item = u16>) {
    let build = |code: u32, else_offset, value| SockFilter::new(code as u16, 0, else_offset, value);
    let mut program = vec![build(BPF_LD | BPF_H | BPF_ABS, 0, 0)];
    for port in ports {
        program.extend([
            build(BPF_JMP | BPF_JEQ, 1, port.into()),
            build(BPF_RET, 0, u32::MAX),
        ]);
    }
    program.push(build(BPF_RET, 0, 0));
    SockRef::from(listener).attach_filter(&program).unwrap();
}

/// Returns the local ports of the sockets that wait for a SYN-ACK from `remote_port`.
fn list_connecting_ports(remote_port: u16) -> Vec<u16> {
    let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let port_and_state = format!(":{remote_port:04X} 02 ");
    let rows = table.lines().filter(|row| row.contains(&port_and_state));
    rows.map(|row| u16::from_str_radix(&row.split(':').nth(2).unwrap()[..4], 16).unwrap())
        .collect()
}

/// Makes every `connect` to `listener` take over `delay`, until the result is dropped.
pub fn delay_connects(listener: &TcpListener, delay: Duration) -> Sender<()> {
    allow_ports(listener, []);
    let (listener, (sender, receiver)) = (listener.try_clone().unwrap(), mpsc::channel());
    std::thread::spawn(move || {
        let mut seen_at = HashMap::new();
        while receiver.recv_timeout(Duration::from_millis(100)) == Err(RecvTimeoutError::Timeout) {
            let ports = list_connecting_ports(listener.local_addr().unwrap().port());
            let get_entry = |port| {
                (
                    port,
                    seen_at.get(&port).copied().unwrap_or_else(Instant::now),
                )
            };
            seen_at = HashMap::from_iter(ports.into_iter().map(get_entry));
            let due = seen_at.iter().filter(|(_, time)| time.elapsed() > delay);
            allow_ports(&listener, due.map(|(port, _)| *port));
        }
    });
    sender
}

/// Makes the kernel take the time until a connection's first byte for its round trip.
pub fn defer_accepts(listener: &TcpListener) {
    sockopt_impl!(
        DeferAccept,
        SetOnly,
        libc::IPPROTO_TCP,
        libc::TCP_DEFER_ACCEPT,
        usize
    );
    nix::sys::socket::setsockopt(listener, DeferAccept, &120).unwrap();
}

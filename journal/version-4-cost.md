# The cost of protocol version 4

**Method.** Release 0.4.0 (`7be6fc9`) alternated with version 4 (`5e3d0ab`) on an otherwise idle virtual machine: 32 AMD EPYC cores, no AVX-512 IFMA, a shared host.

```sh
cargo build --release --locked --bin delmora
sed 's/"random"/"uuid-v7"/' crates/testbed/scenarios/healthy.toml > dated.toml
target/release/delmora bench "$SCENARIO" --validators "$N" --rate 15000 --duration 20 --signing bundle --seed 1 --json
```

`healthy` has random ids, which version 4 makes permanent. Each pair of rows shared a machine. "Disabled" is `5e3d0ab` without the second execution certificate (`>= 5` in `get_complete_count`). `2188f38`, which adds that certificate, and its parent both run version 3, so they are only controls.

Cells list every run in order. None had violations or unfinished transfers.

|Scenario, N|Commit|p50, ms|p99, ms|Validator cores|Execution, ms|Messages/s|
|---|---|---|---|---|---|---|
|healthy, 16|0.4.0|368/359/362|539/526/532|3.54/2.92/2.86|1.06/0.84/0.84|7019/7041/7041|
||`5e3d0ab`|367/362/362|535/531/534|3.49/2.78/3.28|0.98/0.75/0.92|8214/7050/7111|
|dated.toml, 16|0.4.0|369/361/366|540/530/535|3.37/2.77/2.91|0.78/0.60/0.62|6975/7007/6996|
||`5e3d0ab`|365/365/367|531/529/548|2.77/2.73/3.41|0.57/0.58/0.74|7083/7027/7065|
|healthy, 100|0.4.0|2270/1178/1153|3652/3208/1914|23.90/24.01/23.92|6.03/3.42/1.49|84351/88787/87588|
||`5e3d0ab`|2118/1644/1453|4416/2702/2171|23.99/24.11/24.22|3.49/2.41/2.46|85868/89490/88841|
|dated.toml, 16|`137b931`|363/363/361/365|531/531/531/532|2.91/2.75/2.44/2.73|0.64/0.59/0.54/0.60|6992/7003/6997/6981|
||`2188f38`|367/361/357/359|536/529/528/528|2.81/2.73/2.54/2.57|0.61/0.59/0.55/0.55|7012/6999/7037/7010|
|dated.toml, 16|Disabled|362/358/361|532/526/530|2.50/2.70/2.96|0.54/0.58/0.63|7072/7348/8467|
||`5e3d0ab`|357/364/366|528/528/535|2.57/2.70/2.92|0.54/0.57/0.64|7403/7147/7045|

**Conclusions for 16 validators.**

- Version 4's median latencies and CPU lie within 0.4.0's ranges, for both id formats.
- Its median message rate is 1.0% higher, outside those ranges. Four of its 12 runs exceeded 7300 messages/s; none of version 3's 14 exceeded 7042. The cause is unknown: this also occurs without the second certificate.

**Not established.**

- CPU varies by up to 25% between identical runs, which could hide a cost.
- With 100 validators, both commits saturated the machine. Version 4's medians were worse in p50 (within 0.4.0's range), CPU (0.8%, outside) and transfers finalized a second (outside: 13326/14456/14595 against 15231/14672/14867). This size needs separate machines.
- Faults and large indexes of permanent ids were not measured.

//! The state of the links between nodes.

use std::rc::Rc;

use rand::Rng;

use crate::Scenario;
use crate::cost::{LANE_COUNT, Port};
use crate::node::Node;
use crate::packet::Packet;
use crate::queue::NodeIndex;

/// Equal in both directions of a connection.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum LinkState {
    #[default]
    Closed,
    Connecting,
    Open,
    /// Messages in flight still arrive, and new ones are lost.
    Closing,
}

#[derive(Default)]
pub(crate) struct Link {
    pub state: LinkState,
    pub generation: u32,
    pub delay_ms: u64,
    pub last_arrival_ms: [u64; LANE_COUNT],
    pub held_messages: [Vec<Rc<Packet>>; LANE_COUNT],
    pub has_dropped: bool,
}

pub(crate) struct Network {
    /// Indexed by sender, then recipient.
    pub links: Vec<Vec<Link>>,
    /// When each node's lanes finish transmitting, under a bandwidth cap.
    pub idle_at_us: Vec<[u64; LANE_COUNT]>,
    /// Each node's network card in each direction, if [`Scenario::charges_costs`].
    pub uplinks: Vec<Port>,
    pub downlinks: Vec<Port>,
    /// One-way delays, indexed by both regions.
    pub region_delays_ms: Vec<Vec<u64>>,
}

impl Network {
    pub fn new(scenario: &Scenario, nodes: &[Node], random: &mut impl Rng) -> Self {
        let region_delays_ms = scenario.sample_region_delays_ms(random);
        let create_link = |from: &Node, to: &Node| {
            let [first, second] = [from, to].map(|node| scenario.get_region(node.validator));
            Link {
                delay_ms: region_delays_ms[first][second],
                ..Link::default()
            }
        };
        Self {
            links: nodes
                .iter()
                .map(|from| nodes.iter().map(|to| create_link(from, to)).collect())
                .collect(),
            idle_at_us: vec![[0; LANE_COUNT]; nodes.len()],
            uplinks: vec![Port::new(scenario.link_mbit_s); nodes.len()],
            downlinks: vec![Port::new(scenario.link_mbit_s); nodes.len()],
            region_delays_ms,
        }
    }

    pub fn set_state(&mut self, first: NodeIndex, second: NodeIndex, state: LinkState) {
        self.links[first][second].state = state;
        self.links[second][first].state = state;
    }

    pub fn discard_messages(&mut self, from: NodeIndex, to: NodeIndex) {
        let link = &mut self.links[from][to];
        *link = Link {
            state: link.state,
            generation: link.generation + 1,
            delay_ms: link.delay_ms,
            ..Link::default()
        };
    }
}

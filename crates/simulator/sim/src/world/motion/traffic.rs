//! Drives robots along random routes. Each reserves the cells of its braking distance.

use std::collections::VecDeque;

use qlease_detection::Vector;

use super::floor::{Cell, Floor};
use crate::scenario::{Layout, Motion};
use crate::world::random::RandomStream;

const TICK_S: f64 = 0.01;
/// Robots start at rest in random cells, and drive for this long before the first position.
const WARM_UP_S: f64 = 8.0;
/// Robots declare 2 m/s², which also covers the rounding of stored positions.
const ACCELERATION_MAX_M_S2: f64 = 1.97;
const EMERGENCY_DECELERATION_M_S2: f64 = 1.95;
const ROUTE_LENGTH: usize = 9;
const TURN_PROBABILITY: f64 = 0.08;
/// A robot that has been blocked for this many ticks chooses another route.
const BLOCKED_TICK_COUNT_MAX: u32 = 50;

struct Dynamics {
    speed_max_m_s: f64,
    acceleration_m_s2: f64,
    corner_speed_m_s: f64,
    /// The length of the moving average that rounds corners.
    smoothing_tick_count: usize,
    stop_interval_s: f64,
}

#[derive(Default)]
struct Vehicle {
    /// From the cell that the robot is in or leaving.
    route: VecDeque<Cell>,
    reserved_count: usize,
    /// From the centre of the first cell.
    offset_m: f64,
    speed_m_s: f64,
    remaining_stop_s: f64,
    blocked_tick_count: u32,
    /// The latest positions on the route. Their mean is the reference that the body follows.
    recent_positions: VecDeque<Vector>,
    position_sum: Vector,
    position: Vector,
    velocity: Vector,
    reference_velocity: Vector,
}

pub(super) struct Traffic<'a> {
    floor: &'a Floor,
    dynamics: Dynamics,
    random: RandomStream,
    vehicles: Vec<Vehicle>,
    /// By column and row.
    is_reserved: Vec<Vec<bool>>,
}

impl<'a> Traffic<'a> {
    pub(super) fn new(
        motion: &Motion,
        floor: &'a Floor,
        robot_count: usize,
        random: RandomStream,
    ) -> Self {
        let (speed_max_m_s, acceleration_m_s2, corner_speed_m_s, smoothing_tick_count) =
            match motion.layout {
                Layout::Aisles => (2.0, 1.0, 0.7, 80),
                Layout::Grid => (4.0, 1.95, 0.0, 10),
            };
        let mut traffic = Self {
            floor,
            dynamics: Dynamics {
                speed_max_m_s,
                acceleration_m_s2,
                corner_speed_m_s,
                smoothing_tick_count,
                stop_interval_s: motion.stop_interval_s,
            },
            random,
            vehicles: Vec::new(),
            is_reserved: vec![vec![false; floor.size[1] as usize]; floor.size[0] as usize],
        };
        while traffic.vehicles.len() < robot_count {
            let cell = floor
                .size
                .map(|size| (traffic.random.sample_fraction() * f64::from(size)) as i32);
            if floor.is_free_cell(cell) && !traffic.replace_reservation(cell, true) {
                let position = floor.get_centre(cell);
                traffic.vehicles.push(Vehicle {
                    route: [cell].into(),
                    reserved_count: 1,
                    recent_positions: vec![position; smoothing_tick_count].into(),
                    position_sum: position * smoothing_tick_count as f64,
                    position,
                    ..Vehicle::default()
                });
            }
        }
        traffic.advance_time(WARM_UP_S).for_each(drop);
        traffic
    }

    /// Drives for `duration_s`, and returns each robot's position.
    pub(super) fn advance_time(&mut self, duration_s: f64) -> impl Iterator<Item = Vector> {
        let mut vehicles = std::mem::take(&mut self.vehicles);
        for _ in 0..(duration_s / TICK_S).round() as usize {
            for vehicle in &mut vehicles {
                self.extend_route(vehicle);
                self.reserve_cells(vehicle);
                self.drive_vehicle(vehicle);
                self.move_body(vehicle);
            }
        }
        self.vehicles = vehicles;
        self.vehicles.iter().map(|vehicle| vehicle.position)
    }

    fn replace_reservation(&mut self, [x, y]: Cell, is_reserved: bool) -> bool {
        std::mem::replace(&mut self.is_reserved[x as usize][y as usize], is_reserved)
    }

    fn extend_route(&mut self, vehicle: &mut Vehicle) {
        let (floor, route) = (self.floor, &mut vehicle.route);
        if vehicle.blocked_tick_count > BLOCKED_TICK_COUNT_MAX && vehicle.reserved_count == 1 {
            route.truncate(1);
            vehicle.blocked_tick_count = 0;
        }
        while route.len() < ROUTE_LENGTH {
            let last = route[route.len() - 1];
            let is_horizontal = match route.len() {
                1 => self.random.sample_fraction() < 0.5,
                length => route[length - 2][1] == last[1],
            };
            let side = floor.find_successor(last, !is_horizontal);
            let turn = side.filter(|cell| {
                floor.find_successor(*cell, !is_horizontal).is_some()
                    && self.random.sample_fraction() < TURN_PROBABILITY
            });
            route.push_back(
                turn.or(floor.find_successor(last, is_horizontal))
                    .or(side)
                    .expect("no lane is a dead end"),
            );
        }
    }

    fn reserve_cells(&mut self, vehicle: &mut Vehicle) {
        vehicle.remaining_stop_s -= TICK_S;
        if vehicle.remaining_stop_s <= 0.0
            && self.random.sample_fraction() < TICK_S / self.dynamics.stop_interval_s
        {
            vehicle.remaining_stop_s = 2.0 + 3.0 * self.random.sample_fraction();
        }
        let braking_distance_m =
            vehicle.speed_m_s.powi(2) / (2.0 * self.dynamics.acceleration_m_s2);
        while vehicle.remaining_stop_s <= 0.0
            && vehicle.reserved_count < ROUTE_LENGTH - 1
            && (vehicle.reserved_count - 1) as f64 * self.floor.cell_size_m - vehicle.offset_m
                < braking_distance_m + 0.2
            && !self.replace_reservation(vehicle.route[vehicle.reserved_count], true)
        {
            vehicle.reserved_count += 1;
        }
    }

    fn drive_vehicle(&mut self, vehicle: &mut Vehicle) {
        let (dynamics, cell_size_m, route) =
            (&self.dynamics, self.floor.cell_size_m, &vehicle.route);
        let is_corner = |index: usize| {
            (route[index - 1][1] == route[index][1]) != (route[index][1] == route[index + 1][1])
        };
        let mut speed_m_s = match vehicle.remaining_stop_s {
            ..=0.0 => (vehicle.speed_m_s + dynamics.acceleration_m_s2 * TICK_S)
                .min(dynamics.speed_max_m_s),
            _ => (vehicle.speed_m_s - EMERGENCY_DECELERATION_M_S2 * TICK_S).max(0.0),
        };
        for index in 0..vehicle.reserved_count {
            let final_speed_m_s = match index {
                _ if index + 1 == vehicle.reserved_count => 0.0,
                1.. if is_corner(index) => dynamics.corner_speed_m_s,
                _ => continue,
            };
            let distance_m = (index as f64 * cell_size_m - vehicle.offset_m).max(0.0);
            // The speed from which this tick and the braking after it cover exactly that distance.
            let step_m_s = dynamics.acceleration_m_s2 * TICK_S / 2.0;
            let squared_speed =
                final_speed_m_s.powi(2) + 2.0 * dynamics.acceleration_m_s2 * distance_m;
            speed_m_s = speed_m_s
                .min(((squared_speed + step_m_s.powi(2)).sqrt() - step_m_s).max(final_speed_m_s));
        }
        vehicle.blocked_tick_count = if speed_m_s < 1e-6 {
            vehicle.blocked_tick_count + 1
        } else {
            0
        };
        vehicle.speed_m_s = speed_m_s;
        vehicle.offset_m += speed_m_s * TICK_S;
        if vehicle.offset_m >= cell_size_m - 1e-4 {
            vehicle.offset_m = (vehicle.offset_m - cell_size_m).max(0.0);
            if vehicle.reserved_count == 2 || dynamics.corner_speed_m_s == 0.0 && is_corner(1) {
                (vehicle.offset_m, vehicle.speed_m_s) = (0.0, 0.0);
            }
            self.replace_reservation(vehicle.route[0], false);
            vehicle.route.pop_front();
            vehicle.reserved_count -= 1;
        }
    }

    /// Follows the smoothed route as closely as the bound on acceleration allows.
    fn move_body(&self, vehicle: &mut Vehicle) {
        let [start, end] = [0, 1].map(|index| self.floor.get_centre(vehicle.route[index]));
        let route_position = start + (end - start) * (vehicle.offset_m / self.floor.cell_size_m);
        vehicle.recent_positions.push_back(route_position);
        let change = route_position - vehicle.recent_positions.pop_front().unwrap_or_default();
        let weight = 1.0 / self.dynamics.smoothing_tick_count as f64;
        let position_error = vehicle.position_sum * weight - vehicle.position;
        let velocity_error = vehicle.reference_velocity - vehicle.velocity;
        let reference_velocity = change * (weight / TICK_S);
        let acceleration = (reference_velocity - vehicle.reference_velocity) * (1.0 / TICK_S)
            + velocity_error * 10.0
            + position_error * 25.0;
        let scale = (ACCELERATION_MAX_M_S2 / acceleration.compute_length()).min(1.0);
        (vehicle.position_sum, vehicle.reference_velocity) =
            (vehicle.position_sum + change, reference_velocity);
        vehicle.velocity = vehicle.velocity + acceleration * (scale * TICK_S);
        vehicle.position = vehicle.position + vehicle.velocity * TICK_S;
    }
}

//! Divides robots among shards and threads without dividing an access point or a crowd.

use std::ops::Range;

use crate::world::{RobotIndex, World};

/// Returns the index of the first robot that shares an access point with `robot`.
pub(super) fn find_access_point_start(world: &World, robot: RobotIndex) -> RobotIndex {
    let (scenario, site) = (world.get_scenario(), world.find_site(robot));
    let radio = scenario.network.get_radio(&scenario.sites[site].name);
    robot
        - (robot - world.get_site_robots(site).start)
            % radio.map_or(1, |radio| radio.robots_per_access_point)
}

/// Splits `robots`, which must start at an access point, into `part_count` nearly equal ranges.
pub(crate) fn split_robots(
    world: &World,
    robots: Range<RobotIndex>,
    part_count: usize,
) -> Vec<Range<RobotIndex>> {
    let find_start = |part| match robots.start + (robots.len() * part / part_count) as u32 {
        robot if robot == robots.end => robot,
        robot => find_part_start(world, robot).max(robots.start),
    };
    (0..part_count)
        .map(|part| find_start(part)..find_start(part + 1))
        .collect()
}

fn find_part_start(world: &World, robot: RobotIndex) -> RobotIndex {
    let start = find_access_point_start(world, robot);
    let crowd = world
        .iter_crowds(start)
        .find(|crowd| crowd.robots.start < start);
    crowd.map_or(start, |crowd| find_part_start(world, crowd.robots.start))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::world::parse_world;

    #[test]
    fn parts_cover_the_fleet_and_start_at_access_points() {
        let world = parse_world(
            "network = 'warehouse'\nsites = [{ name = 'a', robot_count = 130 }, { name = 'b', robot_count = 200 }]",
        );
        assert_eq!(split_robots(&world, 0..330, 3), [0..60, 60..190, 190..330]);
    }

    #[test]
    fn crowd_stays_in_one_part() {
        let world = parse_world(
            "network = 'warehouse'\nsites = [{ name = 'a', robot_count = 360 }]
            faults = [{ at_s = 1, kind = 'crowd_robots', robots = { first = 70, count = 150 }, mean_count = 5 }]",
        );
        assert_eq!(split_robots(&world, 0..360, 2), [0..60, 60..360]);
    }
}

//! A floor of cells, whose one-way lanes alternate by row and by column.

use qlease_detection::Vector;

use crate::scenario::Layout;

pub(super) type Cell = [i32; 2];

/// Aisles are two cells wide, between racks of 10 by 2 cells.
#[derive(Debug)]
pub(crate) struct Floor {
    /// In cells. Both are even, so no lane is a dead end.
    pub(super) size: [i32; 2],
    pub(super) cell_size_m: f64,
    has_racks: bool,
}

impl Floor {
    /// Aisles have 89 by 50 m for 250 robots, and a grid 50 by 50 m for 300.
    pub(super) fn new(layout: Layout, robot_count: usize) -> Self {
        let scale_count = |count: f64, reference: f64| {
            ((count * (robot_count as f64 / reference).sqrt()).round() as i32).max(2)
        };
        let (size, cell_size_m) = match layout {
            Layout::Aisles => (
                [
                    12 * scale_count(6.0, 250.0) + 2,
                    4 * scale_count(10.0, 250.0) + 2,
                ],
                1.2,
            ),
            Layout::Grid => ([2 * scale_count(25.0, 300.0); 2], 1.0),
        };
        Self {
            size,
            cell_size_m,
            has_racks: layout == Layout::Aisles,
        }
    }

    /// Returns whether `position` is on the floor and not in a rack.
    pub(crate) fn is_free(&self, position: Vector) -> bool {
        self.is_free_cell(
            [position.0, position.1].map(|value| (value / self.cell_size_m).round() as i32),
        )
    }

    /// Returns whether no rack is between `origin` and `target`.
    pub(crate) fn has_line_of_sight(&self, origin: Vector, target: Vector) -> bool {
        let step_count = ((target - origin).compute_length() / 0.25) as u32;
        !self.has_racks
            || (1..step_count).all(|step| {
                self.is_free(origin + (target - origin) * (f64::from(step) / f64::from(step_count)))
            })
    }

    pub(super) fn is_free_cell(&self, [x, y]: Cell) -> bool {
        let is_rack = self.has_racks && x % 12 >= 2 && y % 4 >= 2;
        (0..self.size[0]).contains(&x) && (0..self.size[1]).contains(&y) && !is_rack
    }

    pub(super) fn get_centre(&self, cell: Cell) -> Vector {
        Vector::from(cell.map(f64::from)) * self.cell_size_m
    }

    /// Returns the next cell of the row's lane or the column's.
    pub(super) fn find_successor(&self, [x, y]: Cell, is_horizontal: bool) -> Option<Cell> {
        let successor = if is_horizontal {
            [x + 1 - 2 * (y % 2), y]
        } else {
            [x, y - 1 + 2 * (x % 2)]
        };
        self.is_free_cell(successor).then_some(successor)
    }
}

/// Returns the extent in x and y of the floor for `robot_count` robots. It starts within 1 m below 0.
pub fn compute_floor_size_m(layout: Layout, robot_count: usize) -> [f64; 2] {
    let floor = Floor::new(layout, robot_count);
    floor.size.map(|count| f64::from(count) * floor.cell_size_m)
}

/// Returns the distance from `point` to the segment from the origin to `end`.
pub(crate) fn compute_segment_distance(point: Vector, end: Vector) -> f64 {
    let fraction = (point.0 * end.0 + point.1 * end.1) / end.compute_squared_length().max(1e-9);
    (point - end * fraction.clamp(0.0, 1.0)).compute_length()
}

//! SVG line plots over measured time, with the faults shaded.

use super::{Report, TimelinePoint};

const WIDTH: f64 = 880.0;
const PANEL_HEIGHT: f64 = 190.0;
const LEFT: f64 = 64.0;
const RIGHT: f64 = WIDTH - 24.0;
const TOP: f64 = 34.0;
const BOTTOM: f64 = PANEL_HEIGHT - 26.0;
const SERIES_COLOURS: [&str; 2] = ["#0969da", "#d1610a"];
const FAULT_COLOUR: &str = "#cf222e";
/// Fault labels take this many rows in turn, so that those of close faults do not overlap.
const FAULT_LABEL_ROWS: usize = 4;
/// With more faults than this, they are shaded but not labelled.
const FAULT_LABEL_COUNT_MAX: usize = 12;

type Series = (&'static str, fn(&TimelinePoint) -> f64);

/// A title and two series.
pub(super) type Panel = (&'static str, [Series; 2]);

/// What robots experience.
pub(super) const FLEET_PANELS: [Panel; 3] = [
    (
        "Renewal latency by scheduled time (ms; \u{d7} marks missing renewals)",
        [
            ("p50", |point| point.renewal_p50_ms.0),
            ("p99", |point| point.renewal_p99_ms.0),
        ],
    ),
    (
        "Motion modes (% of eligible robots)",
        [
            ("degraded", |point| point.degraded_percent),
            ("conservative", |point| point.conservative_percent),
        ],
    ),
    (
        "Radio traffic (kB/s per robot)",
        [
            ("gateways", |point| {
                point.gateway_radio_bytes_per_robot_s / 1e3
            }),
            ("peers", |point| point.peer_radio_bytes_per_robot_s / 1e3),
        ],
    ),
];

pub(super) const MEMORY_PANEL: Panel = (
    "Resident memory of the largest server (MiB)",
    [
        ("replica", |point| point.replica_memory_mib),
        ("gateway", |point| point.gateway_memory_mib),
    ],
);

impl Report {
    /// Returns the plots of latency, motion modes and traffic as an SVG document.
    pub fn render_svg(&self) -> String {
        self.render_panels(&FLEET_PANELS)
    }

    pub(super) fn render_panels(&self, panels: &[Panel]) -> String {
        let height = PANEL_HEIGHT * panels.len() as f64;
        let mut svg = format!(
            "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {WIDTH} {height}' width='{WIDTH}' \
             font-family='sans-serif' font-size='12' fill='#1f2328'>\n\
             <rect width='100%' height='100%' fill='white'/>\n"
        );
        for (index, panel) in panels.iter().enumerate() {
            let offset = PANEL_HEIGHT * index as f64;
            svg += &format!(
                "<g transform='translate(0 {offset})'>\n{}</g>\n",
                self.render_panel(panel)
            );
        }
        svg + "</svg>\n"
    }

    fn render_panel(&self, (title, series): &Panel) -> String {
        let values = series
            .iter()
            .flat_map(|(_, get_value)| self.timeline.iter().map(get_value));
        let ticks = choose_ticks(
            values.filter(|value| value.is_finite()).fold(1.0, f64::max),
            4.0,
        );
        let find_y = |value: f64| BOTTOM - (BOTTOM - TOP) * value / ticks[ticks.len() - 1];
        let mut svg = format!("<text x='{LEFT}' y='20' font-weight='bold'>{title}</text>\n");
        for &tick in &ticks {
            let (label_x, y) = (LEFT - 8.0, find_y(tick));
            svg += &format!(
                "<path d='M{LEFT} {y:.1}H{RIGHT}' stroke='#d8dee4'/>\
                 <text x='{label_x}' y='{y:.1}' dy='4' text-anchor='end'>{tick}</text>\n"
            );
        }
        for tick in choose_ticks(self.duration_s, 12.0)
            .into_iter()
            .filter(|&tick| tick <= self.duration_s)
        {
            let x = self.find_x(tick);
            svg += &format!(
                "<text x='{x:.1}' y='{BOTTOM}' dy='16' text-anchor='middle'>{tick} s</text>\n"
            );
        }
        svg += &self.render_faults();
        for (index, ((label, get_value), colour)) in series.iter().zip(SERIES_COLOURS).enumerate() {
            let (mut path, mut command) = (String::new(), 'M');
            for point in &self.timeline {
                let (x, y) = (self.find_x(point.at_s), find_y(get_value(point)));
                (path, command) = if y.is_finite() {
                    (path + &format!("{command}{x:.1} {y:.1}"), 'L')
                } else {
                    (path + &format!("M{x:.1} {TOP}m-2-2l4 4m0-4l-4 4"), 'M')
                };
            }
            let legend_x = RIGHT - 200.0 + 100.0 * index as f64;
            svg += &format!(
                "<path d='{path}M{legend_x} 16h14' fill='none' stroke='{colour}' stroke-width='1.5'/>\
                 <text x='{legend_x}' dx='18' y='20'>{label}</text>\n"
            );
        }
        svg
    }

    fn render_faults(&self) -> String {
        let mut svg = String::new();
        for (index, fault) in self.faults.iter().enumerate() {
            let (x, height, kind) = (
                self.find_x(fault.at_s),
                BOTTOM - TOP,
                escape_markup(&fault.kind),
            );
            // A fault that outlasts the run is marked by its start alone.
            let width = (self.find_x(fault.end_s.unwrap_or(fault.at_s)) - x).max(2.0);
            svg += &format!(
                "<rect x='{x:.1}' y='{TOP}' width='{width:.1}' height='{height}' fill='{FAULT_COLOUR}' \
                 opacity='0.14'><title>{kind}</title></rect>\n"
            );
            if self.faults.len() <= FAULT_LABEL_COUNT_MAX {
                let y = TOP + 18.0 + 14.0 * (index % FAULT_LABEL_ROWS) as f64;
                svg += &format!(
                    "<text x='{x:.1}' dx='5' y='{y}' fill='{FAULT_COLOUR}'>{kind}</text>\n"
                );
            }
        }
        svg
    }

    fn find_x(&self, time_s: f64) -> f64 {
        LEFT + (RIGHT - LEFT) * (time_s / self.duration_s).clamp(0.0, 1.0)
    }
}

/// Returns round values from zero to at least `maximum`, at most `step_count` steps apart.
fn choose_ticks(maximum: f64, step_count: f64) -> Vec<f64> {
    let magnitude = 10f64.powf((maximum / step_count).log10().floor());
    let steps = [1.0, 2.0, 2.5, 5.0].map(|factor| factor * magnitude);
    let step = steps
        .into_iter()
        .find(|step| step * step_count >= maximum)
        .unwrap_or(10.0 * magnitude);
    (0..=(maximum / step).ceil() as u32)
        .map(|index| (f64::from(index) * step * 1e4).round() / 1e4)
        .collect()
}

pub(super) fn escape_markup(text: &str) -> String {
    text.replace('&', "&amp;")
        .replace('<', "&lt;")
        .replace('>', "&gt;")
}

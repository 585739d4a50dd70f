//! A self-contained HTML page with a report's figures and plots.

use super::plot::{MEMORY_PANEL, escape_markup};
use super::{Figures, Report, WindowReport};

const PAGE_HEAD: &str = "<!doctype html><html lang='en'><meta charset='utf-8'>
<meta name='viewport' content='width=device-width'><title>qlease simulation report</title>
<style>
body { font: 14px/1.5 sans-serif; color: #1f2328; max-width: 880px; margin: 2em auto; padding: 0 1em }
table { border-collapse: collapse; width: 100% }
th, td { border-bottom: 1px solid #d8dee4; padding: 4px 8px; text-align: left }
td { white-space: nowrap }
svg { max-width: 100%; display: block }
.alert { background: #ffebe9; padding: 6px 10px }
</style>
<h1>qlease simulation report</h1>
";

type Column = (&'static str, fn(&Figures) -> String);

const COLUMNS: [Column; 8] = [
    ("Renewal p50", |figures| figures.renewal_p50_ms.to_string()),
    ("Renewal p99", |figures| figures.renewal_p99_ms.to_string()),
    ("Degraded", |figures| {
        format!("{:.4}%", figures.degraded_percent)
    }),
    ("Radio per robot", |figures| {
        format!("{:.0} B/s", figures.radio_bytes_per_robot_s)
    }),
    ("Contact p99", |figures| {
        figures.contact_to_trust_p99_ms.to_string()
    }),
    ("Recovery", |figures| figures.recovery_ms.to_string()),
    ("Revocations", |figures| {
        figures.safety.revocation_count.to_string()
    }),
    ("Violations", |figures| {
        figures.safety.violation_count.to_string()
    }),
];

impl Report {
    /// Returns the report as an HTML page that needs no other file and no script.
    pub fn render_html(&self) -> String {
        let mut html = PAGE_HEAD.to_owned();
        let violations = self
            .violations
            .iter()
            .map(|violation| &violation.description);
        for alert in violations.chain(&self.warnings) {
            html += &format!("<p class='alert'>{}</p>\n", escape_markup(alert));
        }
        html += "<table>\n";
        for (label, text) in self.list_key_figures() {
            html += &format!("<tr><th>{label}<td>{}\n", escape_markup(&text));
        }
        html += "</table>\n<h2>Over time</h2>\n";
        html += &self.render_svg();
        if !self.servers.is_empty() {
            html += &self.render_panels(&[MEMORY_PANEL]);
        }
        html += &render_window("Whole run", &self.run);
        for (name, window) in &self.windows {
            html += &render_window(&format!("Window: {name}"), window);
        }
        html + "</html>\n"
    }
}

fn render_window(title: &str, window: &WindowReport) -> String {
    let headings = COLUMNS
        .map(|(heading, _)| format!("<th>{heading}"))
        .concat();
    let mut html = format!(
        "<h2>{}</h2>\n<table>\n<tr><th>Site{headings}\n",
        escape_markup(title)
    );
    let sites = window
        .sites
        .iter()
        .map(|(name, figures)| (name.as_str(), figures));
    for (name, figures) in sites.chain([("All sites", &window.fleet)]) {
        let cells = COLUMNS
            .map(|(_, format_cell)| format!("<td>{}", format_cell(figures)))
            .concat();
        html += &format!("<tr><th>{}{cells}\n", escape_markup(name));
    }
    html + "</table>\n"
}

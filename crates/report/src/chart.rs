//! Draws charts as SVG. Boxes and lines are given in the units of the data, and are styled by classes in `style.css`.

use crate::text::escape;

const WIDTH: f64 = 560.0;
const LEFT: f64 = 62.0;
const MARGIN: f64 = 22.0;
const TOP: f64 = 20.0;
const FOOT: f64 = 40.0;

/// A range of values and its labelled ticks.
pub struct Axis {
    end: f64,
    is_logarithmic: bool,
    ticks: Vec<(f64, String)>,
}

impl Axis {
    /// Makes a linear axis from 0 to `end`, with up to six ticks at round numbers.
    pub fn linear(end: f64, label: fn(f64) -> String) -> Self {
        let end = if end > 0.0 && end.is_finite() { end } else { 1.0 };
        let decade = 10f64.powf((end / 5.5).log10().floor());
        let step = [1.0, 2.0, 5.0].map(|step| step * decade).into_iter().find(|step| end / step <= 5.5);
        let values = (0..6).map(|tick| f64::from(tick) * step.unwrap_or(10.0 * decade));
        Self { end, is_logarithmic: false, ticks: values.filter(|&at| at <= end).map(|at| (at, label(at))).collect() }
    }

    /// Makes a logarithmic axis from 1 to the first power of ten that reaches `end`.
    pub fn logarithmic(end: f64, label: fn(f64) -> String) -> Self {
        let decades = end.max(10.0).log10().ceil() as i32;
        let values = (0..=decades).step_by(decades as usize / 8 + 1).map(|power| 10f64.powi(power));
        Self { end: 10f64.powi(decades), is_logarithmic: true, ticks: values.map(|at| (at, label(at))).collect() }
    }

    /// Makes an axis of `slots` equal categories, with each label in the middle of its category.
    pub fn slots(slots: usize, labels: impl Iterator<Item = (usize, String)>) -> Self {
        let ticks = labels.map(|(slot, label)| (slot as f64 + 0.5, label)).collect();
        Self { end: slots.max(1) as f64, is_logarithmic: false, ticks }
    }

    /// How far along the axis a value lies. What is beyond either end is drawn at that end.
    fn share(&self, value: f64) -> f64 {
        let share = if self.is_logarithmic { value.max(1.0).log(self.end) } else { value / self.end };
        if share.is_nan() { 0.0 } else { share.clamp(0.0, 1.0) }
    }
}

/// A chart being drawn.
pub struct Chart {
    x: Axis,
    y: Axis,
    right: f64,
    bottom: f64,
    svg: String,
}

impl Chart {
    /// Draws the axes. `description` is for screen readers.
    pub fn new(description: &str, height: f64, x_title: &str, x: Axis, y: Axis) -> Self {
        Self::of_size(description, (WIDTH, height), x_title, x, y)
    }

    /// The same for any width. A chart that is wider than usual takes a whole row of the page.
    pub fn of_size(description: &str, (width, height): (f64, f64), x_title: &str, x: Axis, y: Axis) -> Self {
        let (class, label) = (if width > WIDTH { r#" class="wide""# } else { "" }, escape(description));
        let mut svg = format!(r#"<svg viewBox="0 0 {width} {height}"{class} role="img" aria-label="{label}">"#);
        let (right, bottom) = (width - MARGIN, height - FOOT);
        for (value, label) in &y.ticks {
            let at = bottom - y.share(*value) * (bottom - TOP);
            svg += &format!(r#"<path class="grid" d="M{LEFT} {at:.1}H{right}"/>"#);
            svg += &text("end", LEFT - 7.0, at + 4.0, label);
        }
        for (value, label) in &x.ticks {
            let at = LEFT + x.share(*value) * (right - LEFT);
            svg += &format!(r#"<path class="axis" d="M{at:.1} {bottom}v4"/>"#);
            svg += &text("middle", at, bottom + 17.0, label);
        }
        svg += &format!(r#"<path class="axis" d="M{LEFT} {bottom}H{right}"/>"#);
        svg += &text("middle", (LEFT + right) / 2.0, height - 4.0, x_title);
        Self { x, y, right, bottom, svg }
    }

    /// Draws boxes, each given by two opposite corners. A box that would be too thin to see is widened.
    pub fn boxes(&mut self, class: &str, boxes: impl IntoIterator<Item = [(f64, f64); 2]>) {
        let outline = |corners: [(f64, f64); 2]| {
            let [(left, low), (right, high)] = corners.map(|corner| self.place(corner));
            format!("M{left:.1} {low:.1}V{high:.1}H{:.1}V{low:.1}z", right.max(left + 0.5))
        };
        let outlines: String = boxes.into_iter().map(outline).collect();
        self.svg += &format!(r#"<path class="{class}" d="{outlines}"/>"#);
    }

    /// A line through points, or the area inside it if the class is filled.
    pub fn line(&mut self, class: &str, points: impl IntoIterator<Item = (f64, f64)>) {
        let points = points.into_iter().map(|point| self.place(point));
        let points: String = points.map(|(x, y)| format!("{x:.1},{y:.1} ")).collect();
        self.svg += &format!(r#"<polyline class="{class}" points="{points}"/>"#);
    }

    /// A vertical line across the chart, with a label above it.
    pub fn mark(&mut self, class: &str, x: f64, label: &str) {
        self.line(class, [(x, 0.0), (x, self.y.end)]);
        let (at, _) = self.place((x, 0.0));
        self.svg += &text(&format!("middle {class}"), at, TOP - 6.0, label);
    }

    /// The same where a stretch begins, with the label to its right.
    pub fn divide(&mut self, x: f64, label: &str) {
        self.line("guide", [(x, 0.0), (x, self.y.end)]);
        let (at, _) = self.place((x, 0.0));
        self.svg += &text("guide", at + 2.0, TOP - 6.0, label);
    }

    /// A horizontal line across the chart, with a label above its left end.
    pub fn level(&mut self, class: &str, y: f64, label: &str) {
        self.line(class, [(0.0, y), (self.x.end, y)]);
        let (_, at) = self.place((0.0, y));
        self.svg += &text(class, LEFT + 4.0, at - 5.0, label);
    }

    /// Names the classes of boxes, in the upper right corner.
    pub fn legend(&mut self, entries: &[(&str, &str)]) {
        for (row, (class, label)) in entries.iter().enumerate() {
            let y = TOP + 6.0 + 17.0 * row as f64;
            self.svg += &format!(r#"<path class="{class}" d="M{} {y}h10v10h-10z"/>"#, self.right - 10.0);
            self.svg += &text("end", self.right - 16.0, y + 9.0, label);
        }
    }

    /// Returns the finished SVG element.
    pub fn finish(self) -> String {
        self.svg + "</svg>"
    }

    fn place(&self, (x, y): (f64, f64)) -> (f64, f64) {
        (LEFT + self.x.share(x) * (self.right - LEFT), self.bottom - self.y.share(y) * (self.bottom - TOP))
    }
}

fn text(class: &str, x: f64, y: f64, content: &str) -> String {
    format!(r#"<text class="{class}" x="{x:.1}" y="{y:.1}">{}</text>"#, escape(content))
}

//! Draws a contact map or a dot plot: a bitmap, with the borders and the names of the sequences over it.

use thresh_rules::chromosomes::picture::{Picture, SIDE};

use crate::text::escape;

/// The room for names, to the left and above.
const MARGIN: f64 = 84.0;
/// A sequence is named if it is so many units long on its axis, by at most so many of the last characters of its name.
const LEAST_NAMED: f64 = 9.0;
const LONGEST_NAME: usize = 14;
/// The colours for no point, for a few, and for the most. They are the same on a light page and on a dark one.
const COLOURS: [[u8; 3]; 3] = [[255, 255, 255], [240, 150, 70], [100, 0, 20]];
const SHADES: usize = 16;

/// The markup of a contact map, which is `symmetric`, or of a dot plot.
pub fn draw(title: &str, picture: &Picture, is_symmetric: bool) -> String {
    let mirrored = |cell: usize| if is_symmetric { picture.cells[cell % SIDE * SIDE + cell / SIDE] } else { 0 };
    let counts = Vec::from_iter(picture.cells.iter().enumerate().map(|(cell, &count)| count + mirrored(cell)));
    let (side, whole, image) = (SIDE as f64, SIDE as f64 + MARGIN, base64(&bitmap(&shades(&counts))));
    let mut markup = format!(
        "<svg role=\"img\" aria-label=\"{}\" viewBox=\"-{MARGIN} -{MARGIN} {whole} {whole}\"><image width=\"{side}\" \
         height=\"{side}\" style=\"image-rendering:pixelated\" href=\"data:image/bmp;base64,{image}\"/>",
        escape(title),
    );
    for (axis, is_across) in picture.axes.iter().zip([true, false]) {
        for (name, [start, end]) in axis.labels().map(|(name, shares)| (name, shares.map(|it| it * side))) {
            let line = if is_across { format!("M{end:.1} 0v{side}") } else { format!("M0 {end:.1}h{side}") };
            markup += &format!("<path d=\"{line}\" stroke=\"#789\" stroke-width=\".3\"/>");
            let name = String::from_iter(name.chars().skip(name.chars().count().saturating_sub(LONGEST_NAME)));
            let (middle, name) = ((start + end) / 2.0 + 3.0, escape(&name));
            let place = if is_across { "transform=\"rotate(-90)\" x=\"4\"" } else { "class=\"end\" x=\"-4\"" };
            if end - start >= LEAST_NAMED {
                markup += &format!("<text {place} y=\"{middle:.1}\" style=\"font-size:9px\">{name}</text>");
            }
        }
    }
    markup + "</svg>"
}

/// The shades rise with the logarithm of the count, up to that of the cells along a diagonal.
fn shades(counts: &[u32]) -> Vec<u8> {
    let mut sorted = counts.to_vec();
    let darkest = f64::from(*sorted.select_nth_unstable(counts.len() - SIDE).1).max(2.0);
    let palest = f64::from(*sorted.select_nth_unstable(counts.len() / 4).1).clamp(0.5, darkest / 2.0);
    let shade =
        |&count: &u32| ((f64::from(count) / palest).log(darkest / palest).clamp(0.0, 1.0) * (SHADES - 1) as f64) as u8;
    counts.iter().map(shade).collect()
}

/// A BMP file with four bits for each cell, whose rows run from the top.
fn bitmap(shades: &[u8]) -> Vec<u8> {
    const HEAD_BYTES: usize = 54 + 4 * SHADES;
    const { assert!(SIDE.is_multiple_of(8), "a row fills whole words") };
    let (side, planes_and_bits) = (SIDE as i32, 1 | 4 << 16);
    let head = [
        (HEAD_BYTES + shades.len() / 2) as i32,
        0,
        HEAD_BYTES as i32,
        40,
        side,
        -side,
        planes_and_bits,
        0,
        0,
        0,
        0,
        0,
        0,
    ];
    let palette = (0..SHADES).flat_map(|shade| {
        let (step, within) = (2 * shade / SHADES, 2 * shade % SHADES);
        let blend = |channel: usize| {
            let [from, to] = [step, step + 1].map(|it| usize::from(COLOURS[it][channel]));
            ((from * (SHADES - within) + to * within) / SHADES) as u8
        };
        [blend(2), blend(1), blend(0), 0]
    });
    let head = b"BM".iter().copied().chain(head.into_iter().flat_map(i32::to_le_bytes)).chain(palette);
    head.chain(shades.chunks(2).map(|two| two[0] << 4 | two[1])).collect()
}

fn base64(bytes: &[u8]) -> String {
    const DIGITS: &[u8] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
    let digits = bytes.chunks(3).flat_map(|three| {
        let bits = (0..3).fold(0, |bits, at| bits << 8 | usize::from(three.get(at).copied().unwrap_or(0)));
        (0..4).map(move |at| if at <= three.len() { DIGITS[bits >> (18 - 6 * at) & 63].into() } else { '=' })
    });
    digits.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn base64_is_that_of_its_standard() {
        assert_eq!(["f", "fo", "foobar"].map(|it| base64(it.as_bytes())), ["Zg==", "Zm8=", "Zm9vYmFy"]);
    }
}

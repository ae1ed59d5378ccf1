#![allow(missing_docs)]
#[macro_export]
macro_rules! x {
    ($n:literal) => { $crate::x!($n, 0) != 0 };
    ($n:literal, $d:expr) => {{
        static V: std::sync::LazyLock<Option<i64>> = std::sync::LazyLock::new(|| std::env::var("X").unwrap_or_default().split_whitespace().map(|w| w.split_once('=').unwrap_or((w, "1"))).filter(|w| w.0 == $n).last().map(|w| w.1.parse().unwrap()));
        V.unwrap_or($d as i64)
    }};
}

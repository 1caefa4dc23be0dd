//! The frame and the tables of a report. Templates escape all text.

use maud::{DOCTYPE, Markup, PreEscaped, html};

/// A palette that stays distinct under the common colour vision deficiencies.
pub const COLORS: [&str; 10] = [
    "#0072b2", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#d55e00", "#332288", "#999933",
    "#882255", "#777777",
];

/// Renders a page without external resources.
pub fn render_page(title: &str, body: Markup) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (title) }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body { h1 { (title) } (body) }
        }
    };
    page.into_string()
}

/// Renders `rows`, of which the first is the header.
pub fn render_table(rows: &[Vec<String>]) -> Markup {
    html! {
        div.table { table {
            @for (index, row) in rows.iter().enumerate() {
                tr { @for cell in row { @if index == 0 { th { (cell) } } @else { td { (cell) } } } }
            }
        } }
    }
}

//! Progress bars and questions on standard error, beside the output functions of [`qlease_terminal`].

use std::io::{self, IsTerminal};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
pub use qlease_terminal::*;

use crate::exit_code::CommandError;

/// Creates a bar that is drawn only if standard error is a terminal.
pub fn create_progress_bar(length: usize, unit: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} {msg}")
        .expect("the template is valid");
    ProgressBar::new(length as u64)
        .with_style(style)
        .with_message(unit)
        .with_finish(ProgressFinish::AndClear)
}

#[derive(clap::Args)]
pub struct Confirmation {
    /// Do not ask for confirmation
    #[arg(long = "yes", short = 'y')]
    pub is_confirmed: bool,
}

impl Confirmation {
    /// Shows the result of `format_question`, and fails unless the user agrees.
    pub fn require_confirmation(
        &self,
        format_question: impl FnOnce() -> String,
    ) -> anyhow::Result<()> {
        if self.is_confirmed {
            return Ok(());
        }
        write_standard_error(&format!("{} [y/N] ", format_question()));
        if !io::stdin().is_terminal() {
            print_note("");
            return Err(CommandError::Usage(
                "standard input is not a terminal; pass --yes to confirm".into(),
            )
            .into());
        }
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        anyhow::ensure!(
            matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"),
            "cancelled; nothing was submitted"
        );
        Ok(())
    }
}

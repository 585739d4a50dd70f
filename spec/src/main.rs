//! Checks every model exhaustively, and checks that each mutant of the rules has a counterexample.
//!
//! With a mutant's name as its argument, it prints that mutant's counterexample instead.

mod authority;
mod carry_over;
mod clock_step;
mod closing;
mod deadline;
mod grant_end;
mod holder;
mod key_limit;
mod mutants;
mod notice;
mod order;
mod proof_demand;
mod reconciliation;
mod robot;
mod rules;
mod switch;
mod transfer;

use std::fmt::Debug;
use std::hash::Hash;
use std::process::ExitCode;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

use crate::authority::AuthorityModel;
use crate::carry_over::CarryOverModel;
use crate::clock_step::ClockStepModel;
use crate::closing::ClosingModel;
use crate::deadline::DeadlineModel;
use crate::grant_end::GrantEndModel;
use crate::holder::HolderModel;
use crate::key_limit::KeyLimitModel;
use crate::mutants::MUTANTS;
use crate::notice::NoticeModel;
use crate::order::OrderModel;
use crate::proof_demand::ProofDemandModel;
use crate::reconciliation::ReconciliationModel;
use crate::robot::RobotModel;
use crate::rules::{Configuration, Rules};
use crate::switch::SwitchModel;
use crate::transfer::TransferModel;

const SAFETY_PROPERTY: &str = "safety";
const THREAD_COUNT_MAX: usize = 8;

struct CheckResult {
    state_count: usize,
    counterexample: Option<Vec<String>>,
    /// False if a `sometimes` property has no example, in which case safety may hold vacuously.
    has_all_examples: bool,
}

fn main() -> ExitCode {
    let has_passed = match std::env::args().nth(1) {
        Some(mutant_name) => print_counterexample(&mutant_name),
        None => check_rules() & check_mutants(),
    };
    if has_passed {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}

fn check_rules() -> bool {
    let mut has_passed = true;
    for configuration in Configuration::ALL {
        let result = check_configuration(configuration, Rules::default());
        match &result.counterexample {
            Some(steps) => println!("{configuration:?}: VIOLATED\n{}", steps.join("\n")),
            None if !result.has_all_examples => println!("{configuration:?}: VACUOUS"),
            None => println!("{configuration:?}: safe in {} states", result.state_count),
        }
        has_passed &= result.counterexample.is_none() && result.has_all_examples;
    }
    has_passed
}

fn check_mutants() -> bool {
    let mut has_passed = true;
    for (name, ..) in MUTANTS {
        let counterexample = find_counterexample(name);
        match &counterexample {
            Some(steps) => println!("{name}: caught in {} steps", steps.len()),
            None => println!("{name}: NOT CAUGHT"),
        }
        has_passed &= counterexample.is_some();
    }
    has_passed
}

fn print_counterexample(mutant_name: &str) -> bool {
    let counterexample = find_counterexample(mutant_name);
    match &counterexample {
        Some(steps) => println!("{}", steps.join("\n")),
        None => eprintln!(
            "no counterexample for {mutant_name:?}; the mutants are {:?}",
            MUTANTS.map(|(name, ..)| name)
        ),
    }
    counterexample.is_some()
}

fn find_counterexample(mutant_name: &str) -> Option<Vec<String>> {
    let (_, configuration, mutate_rules) = MUTANTS
        .into_iter()
        .find(|(name, ..)| *name == mutant_name)?;
    let mut rules = Rules::default();
    mutate_rules(&mut rules);
    check_configuration(configuration, rules).counterexample
}

fn check_configuration(configuration: Configuration, rules: Rules) -> CheckResult {
    match configuration {
        Configuration::Robot => check_model(RobotModel { rules }),
        Configuration::ClockStep => check_model(ClockStepModel { rules }),
        Configuration::Holder => check_model(HolderModel { rules }),
        Configuration::Notice => check_model(NoticeModel { rules }),
        Configuration::CarryOver => check_model(CarryOverModel { rules }),
        Configuration::Switch => check_model(SwitchModel { rules }),
        Configuration::GrantEnd => check_model(GrantEndModel { rules }),
        Configuration::Transfer => check_model(TransferModel { rules }),
        Configuration::Order => check_model(OrderModel { rules }),
        Configuration::Deadline => check_model(DeadlineModel { rules }),
        Configuration::Closing => check_model(ClosingModel { rules }),
        Configuration::ProofDemand => check_model(ProofDemandModel { rules }),
        Configuration::KeyLimit => check_model(KeyLimitModel { rules }),
        Configuration::Reconciliation => check_model(ReconciliationModel { rules }),
        _ => check_model(AuthorityModel {
            rules,
            configuration,
        }),
    }
}

fn check_model<M>(model: M) -> CheckResult
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq + Send + Sync,
{
    let properties = model.properties();
    let thread_count =
        std::thread::available_parallelism().map_or(1, |count| count.get().min(THREAD_COUNT_MAX));
    let checker = model
        .checker()
        .threads(thread_count)
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_bfs()
        .join();
    let mut examples = properties
        .iter()
        .filter(|property| property.expectation == Expectation::Sometimes);
    CheckResult {
        state_count: checker.unique_state_count(),
        counterexample: checker.discovery(SAFETY_PROPERTY).map(|path| {
            path.into_actions()
                .iter()
                .map(|action| format!("{action:?}"))
                .collect()
        }),
        has_all_examples: examples.all(|property| checker.discovery(property.name).is_some()),
    }
}

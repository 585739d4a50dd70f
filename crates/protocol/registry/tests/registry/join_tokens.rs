//! Join tokens and published gateway addresses.

use qlease_core::{Digest, SiteId, WallTime};
use qlease_fixtures::create_robot_change;
use qlease_registry::limits::SITE_JOIN_TOKEN_COUNT_MAX;
use qlease_registry::*;

use crate::fixture::*;

fn create_token(index: usize) -> JoinToken {
    JoinToken {
        id: Digest::compute("token", &index),
        salt: [0; 16],
        site_id: SiteId::from_name("north"),
        admission: [qlease_core::ZoneId(1)].into_iter().collect(),
        labels: "batch=1".parse().unwrap(),
        expiry: WallTime(2),
        robot_count_max: 2,
    }
}

fn apply_command(fixture: &mut Fixture, command: Command) -> Result<u64, EntryError> {
    let signed = fixture.sign_command(NORTH_OPERATOR, command);
    fixture.apply_decision(&signed)[0]
}

fn create_approval(token: &JoinToken, robot_ids: &[&str]) -> Command {
    let changes = robot_ids
        .iter()
        .map(|id| create_robot_change(id, token.create_enrolment(0, Digest::compute("key", id))));
    Command::ApproveRobots(token.get_key(), changes.collect())
}

#[test]
fn token_enrols_its_count_also_across_a_restart() {
    let (mut fixture, token) = (Fixture::new(), create_token(0));
    apply_command(&mut fixture, Command::CreateJoinToken(token.clone())).unwrap();
    for (robot_ids, expected) in [
        (&["a"][..], Ok(1)),
        (&["a"], Err(EntryError::AlreadyEnrolled)),
        (
            &["b", "c"],
            Err(EntryError::JoinTokenCount { remaining_count: 1 }),
        ),
        (&["b"], Ok(1)),
        (&["c"], Err(EntryError::JoinTokenUsedUp)),
    ] {
        assert_eq!(
            apply_command(&mut fixture, create_approval(&token, robot_ids)),
            expected
        );
        fixture.registry = fixture.restore_registry();
    }
    assert_eq!(
        fixture.get_granted_zones("b", "north"),
        Some(token.admission.zones)
    );
    assert_eq!(fixture.replay_log().iter_robots().len(), 2);
}

#[test]
fn r13_token_expires_by_the_replicas_clocks_also_after_their_correction() {
    let (mut fixture, token) = (Fixture::new(), create_token(0));
    apply_command(&mut fixture, Command::CreateJoinToken(token.clone())).unwrap();
    for (clock_reading, expected) in [(9, Err(EntryError::JoinTokenExpired)), (1, Ok(1))] {
        fixture.clock_reading = WallTime(clock_reading);
        let approval = create_approval(&token, &["a"]);
        assert_eq!(apply_command(&mut fixture, approval), expected);
        fixture.registry = fixture.restore_registry();
        assert_eq!(fixture.registry.get_log_time(), Some(WallTime(9)));
    }
    assert_eq!(fixture.replay_log().get_log_time(), Some(WallTime(9)));
}

#[test]
fn approval_needs_a_usable_token_and_its_terms() {
    let (mut fixture, token) = (Fixture::new(), create_token(0));
    let expired = JoinToken {
        expiry: WallTime(1),
        ..create_token(1)
    };
    let altered = JoinToken {
        admission: Default::default(),
        ..token.clone()
    };
    for (command, expected) in [
        (
            create_approval(&token, &["a"]),
            Err(EntryError::UnknownJoinToken),
        ),
        (Command::CreateJoinToken(token.clone()), Ok(0)),
        (Command::CreateJoinToken(expired.clone()), Ok(0)),
        (
            create_approval(&expired, &["a"]),
            Err(EntryError::JoinTokenExpired),
        ),
        (
            create_approval(&altered, &["a"]),
            Err(EntryError::JoinTokenTerms),
        ),
        (Command::RevokeJoinToken(token.get_key()), Ok(0)),
        (
            Command::CreateJoinToken(token.clone()),
            Err(EntryError::JoinTokenExists),
        ),
        (
            create_approval(&token, &["a"]),
            Err(EntryError::JoinTokenRevoked),
        ),
    ] {
        assert_eq!(apply_command(&mut fixture, command), expected);
    }
    assert_eq!(fixture.registry.iter_robots().len(), 0);
}

#[test]
fn r15_approval_can_shorten_or_mark_the_grant_but_not_extend_it() {
    let create_variant = |end: Option<u64>, is_proxied| {
        let mut token = create_token(0);
        token.admission.terms =
            (token.admission.terms.with_end(end.map(WallTime))).with_proxied(is_proxied);
        token
    };
    let mut fixture = Fixture::new();
    let creation = Command::CreateJoinToken(create_variant(Some(50), false));
    apply_command(&mut fixture, creation).unwrap();
    for (id, end, is_proxied, expected) in [
        ("a", None, false, Err(EntryError::JoinTokenTerms)),
        ("a", Some(51), false, Err(EntryError::JoinTokenTerms)),
        ("a", Some(50), false, Ok(1)),
        ("b", Some(40), true, Ok(1)),
    ] {
        let token = create_variant(end, is_proxied);
        let approval = create_approval(&token, &[id]);
        assert_eq!(apply_command(&mut fixture, approval), expected);
    }
    let registry = fixture.restore_registry();
    let grant = registry
        .get_robot(&parse_id("b"))
        .unwrap()
        .create_grant(&parse_id("b"));
    assert_eq!(
        grant.unwrap().terms,
        create_variant(Some(40), true).admission.terms
    );
}

#[test]
fn commands_need_an_operator_of_the_site() {
    let mut fixture = Fixture::new();
    let site_id = SiteId::from_name("south");
    let token = JoinToken {
        site_id,
        ..create_token(0)
    };
    for command in [
        Command::RevokeJoinToken(token.get_key()),
        create_approval(&token, &["a"]),
        Command::CreateJoinToken(token),
        create_publication("south", "a:1", 0),
        Command::RetireSite(SiteId::from_name("north")),
        Command::SetGateways {
            site_id,
            addresses: vec!["a:1".into()],
        },
    ] {
        for (operator, expected) in [
            (VIEWER, false),
            (NORTH_OPERATOR, false),
            (ADMINISTRATOR, true),
        ] {
            let signed = fixture.sign_command(operator, command.clone());
            assert_eq!(
                fixture.registry.verify_decision(signed, None).is_ok(),
                expected
            );
        }
    }
}

#[test]
fn full_site_replaces_only_an_unusable_token() {
    let mut fixture = Fixture::new();
    let create_command = |index| Command::CreateJoinToken(create_token(index));
    for index in 1..=SITE_JOIN_TOKEN_COUNT_MAX {
        apply_command(&mut fixture, create_command(index)).unwrap();
    }
    assert_eq!(
        apply_command(&mut fixture, create_command(0)),
        Err(EntryError::TooManyJoinTokens)
    );
    apply_command(
        &mut fixture,
        Command::RevokeJoinToken(create_token(7).get_key()),
    )
    .unwrap();
    apply_command(&mut fixture, create_command(0)).unwrap();
    fixture.registry = fixture.restore_registry();
    for (index, expected) in [(7, Err(EntryError::UnknownJoinToken)), (0, Ok(1))] {
        assert_eq!(
            apply_command(&mut fixture, create_approval(&create_token(index), &["a"])),
            expected
        );
    }
}

fn apply_as_administrator(fixture: &mut Fixture, command: Command) -> Result<u64, EntryError> {
    let signed = fixture.sign_command(ADMINISTRATOR, command);
    fixture.apply_decision(&signed)[0]
}

fn create_publication(site: &str, address: &str, known_version: u64) -> Command {
    Command::ReplaceGateways {
        site_id: SiteId::from_name(site),
        addresses: vec![address.into()],
        known_version,
    }
}

#[test]
fn delayed_gateway_addresses_replace_no_later_ones_even_after_a_restart() {
    let mut fixture = Fixture::new();
    for (site, address, known_version) in [
        ("north", "a:1", 0),
        ("north", "b:2", 1),
        ("south", "c:3", 0),
    ] {
        apply_as_administrator(
            &mut fixture,
            create_publication(site, address, known_version),
        )
        .unwrap();
    }
    fixture.registry = fixture.restore_registry();
    let unconditional = Command::SetGateways {
        site_id: SiteId::from_name("north"),
        addresses: vec!["old:1".into()],
    };
    for delayed in [create_publication("north", "old:1", 1), unconditional] {
        apply_as_administrator(&mut fixture, delayed).unwrap_err();
    }
    let directory = fixture.registry.get_gateway_directory();
    assert_eq!(directory.version, 3);
    assert_eq!(directory.sites["north"], ["b:2"]);
}

#[test]
fn retired_site_accepts_nothing_and_reopens_without_its_tokens() {
    let (mut fixture, token) = (Fixture::new(), create_token(0));
    let site_id = token.site_id;
    let definition = fixture
        .registry
        .get_site(site_id)
        .unwrap()
        .get_definition()
        .clone();
    let enrolment =
        Command::ChangeRobots(create_approval(&token, &["a"]).get_robot_changes().to_vec());
    for command in [
        Command::CreateJoinToken(token.clone()),
        create_publication("north", "a:1", 0),
        Command::RetireSite(site_id),
    ] {
        apply_as_administrator(&mut fixture, command).unwrap();
    }
    fixture.registry = fixture.restore_registry();
    assert!(fixture.registry.get_gateway_directory().sites.is_empty());
    let unknown = Err(EntryError::UnknownSite { site_id });
    for (command, expected) in [
        (enrolment.clone(), unknown),
        (Command::CreateJoinToken(create_token(1)), unknown),
        (create_publication("north", "a:1", 3), unknown),
        (Command::CreateSite(definition), Ok(0)),
        (
            create_approval(&token, &["a"]),
            Err(EntryError::JoinTokenRevoked),
        ),
        (enrolment, Ok(1)),
        (
            Command::RetireSite(site_id),
            Err(EntryError::SiteNotEmpty { robot_count: 1 }),
        ),
    ] {
        assert_eq!(apply_as_administrator(&mut fixture, command), expected);
    }
}

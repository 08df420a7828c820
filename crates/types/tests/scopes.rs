//! Account ranges and the mapping of IDs into a namespace.

use mergeledger_types::{AccountId, AccountSet, Action, Actions, Namespace, PaymentId, Role};

#[test]
fn account_ranges_are_merged_and_include_both_ends() {
    let set: AccountSet = "100-199,7,150-200,201,18446744073709551615".parse().unwrap();
    assert_eq!(set.to_string(), "7,100-201,18446744073709551615");
    let ids = [0, 6, 7, 8, 99, 100, 201, 202, u64::MAX - 1, u64::MAX];
    let members = Vec::from_iter(ids.into_iter().filter(|&id| set.contains(AccountId(id))));
    assert_eq!(members, [7, 100, 201, u64::MAX]);
    assert!("0-9,10-18446744073709551615".parse::<AccountSet>().unwrap().is_full());
    assert!(!"none".parse::<AccountSet>().unwrap().contains(AccountId(0)));
}

#[test]
fn malformed_account_ranges_are_rejected() {
    let many_ranges = Vec::from_iter((0..65).map(|id| (2 * id).to_string())).join(",");
    for text in ["", "7,", "9-8", "-1", "1-", "1-2-3", "x", "18446744073709551616", &many_ranges] {
        assert!(text.parse::<AccountSet>().is_err(), "{text:?}");
    }
}

#[test]
fn roles_have_fixed_actions() {
    let pay_actions = "read,transfer,hold,capture,void,refund,cancel,create_account";
    assert_eq!(Actions::from(Role::Read).to_string(), "read");
    assert_eq!(Actions::from(Role::Pay).to_string(), pay_actions);
    assert_eq!(Actions::from(Role::Mint).to_string(), format!("{pay_actions},mint,burn"));
    assert!(Actions::from(Role::Admin).iter_actions().eq(Action::ALL));
}

/// Stored IDs depend on the mapping.
#[test]
fn namespace_keeps_the_time_and_has_fixed_ids() {
    let [shop, bank, global] =
        ["shop", "bank", "global"].map(|it| it.parse::<Namespace>().unwrap());
    let id: PaymentId = "0190163d-8694-739b-aea5-966c26f8ad91".parse().unwrap();
    let ledger_id = shop.derive_ledger_id(id);
    assert_eq!(ledger_id.to_string(), "0190163d-8694-e8cd-9db5-367695b98aeb");
    assert_eq!(shop.derive_ledger_id(ledger_id), ledger_id);
    assert_eq!([&shop, &bank, &global].map(|it| it.contains(ledger_id)), [true, false, false]);
    assert_eq!(bank.derive_ledger_id(ledger_id), ledger_id);
    assert_eq!(global.derive_ledger_id(id), id);
}

#[test]
fn each_bit_of_an_id_changes_its_ledger_id() {
    let namespace: Namespace = "shop".parse().unwrap();
    let ids = (0..128).map(|bit| 1 << bit).chain([0]);
    let ledger_ids = ids.map(|id| namespace.derive_ledger_id(PaymentId(id)));
    assert_eq!(std::collections::BTreeSet::from_iter(ledger_ids).len(), 129);
}

/// See `journal/bug-listed-15-two-ids-collide-by-chance.md`.
#[test]
#[should_panic(expected = "share a ledger-wide ID")]
fn known_bug_ids_of_a_namespace_have_distinct_ledger_ids() {
    let namespace: Namespace = "shop".parse().unwrap();
    let derive_id = |id| namespace.derive_ledger_id(PaymentId(id)).0;
    // Bit 60 is one of those that the namespace replaces with a hash in the lower ones.
    let other_id = 1 << 60 | (derive_id(0) ^ derive_id(1 << 60));
    assert_ne!(derive_id(0), derive_id(other_id), "0 and {other_id} share a ledger-wide ID");
}

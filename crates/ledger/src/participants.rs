//! Adds and closes banks, and adds and removes nodes. A rejected operation changes nothing.

use std::sync::Arc;

use wulan_types::{
    BankId, BankRecord, DecodeError, MAX_BANK_COUNT, NewBank, NewNode, NodeId, NodeRecord,
    Participants, ReferenceLimits, Rejection,
};

use crate::limits::require_condition;
use crate::references::BankPolicy;
use crate::state::{Authority, Role, State};

/// The most nodes that are not removed. Each has a link to every other.
pub const MAX_LINKED_NODES: usize = 256;

impl State {
    fn get_participants_mut(&mut self) -> &mut Participants {
        Arc::make_mut(&mut self.totals.participants)
    }

    pub fn get_bank_mut(&mut self, bank: BankId) -> Result<&mut BankRecord, Rejection> {
        let banks = &mut self.get_participants_mut().banks;
        banks.get_mut(usize::from(bank)).ok_or(Rejection::InvalidArgument)
    }

    pub fn get_node_mut(&mut self, node: NodeId) -> Result<&mut NodeRecord, Rejection> {
        self.get_participants_mut().nodes.get_mut(&node).ok_or(Rejection::InvalidArgument)
    }

    #[inline]
    pub fn require_active_bank(&self, bank: BankId) -> Result<(), Rejection> {
        let record = self.totals.participants.find_bank(bank);
        require_condition(record.is_none_or(|own| !own.is_suspended), Rejection::BankSuspended)
    }

    /// A closed bank has the code of a suspended one, which terminals of every release decode.
    #[inline]
    pub fn require_open_bank(&self, bank: BankId) -> Result<(), Rejection> {
        let record = self.totals.participants.find_bank(bank);
        require_condition(record.is_none_or(|own| !own.is_closed), Rejection::BankSuspended)
    }

    /// The proof of possession was verified with the request's signature.
    pub fn add_bank(&mut self, new: &NewBank, limits: ReferenceLimits) -> Result<(), Rejection> {
        let banks = &self.totals.participants.banks;
        let is_valid = new.validate_fields().is_ok() && limits.validate_ranges(self.rules).is_ok();
        require_condition(
            is_valid && usize::from(new.bank) <= banks.len(),
            Rejection::InvalidArgument,
        )?;
        let is_unused = usize::from(new.bank) == banks.len()
            && banks.iter().all(|other| other.name != new.name)
            && !self.is_known_key(&new.admin_key);
        require_condition(is_unused, Rejection::AlreadyExists)?;
        self.append_bank(BankRecord::new(new.name.clone(), new.admin_key), limits);
        self.set_authority(new.admin_key, Authority::new(new.bank, Role::Admin));
        self.publish_keys(new.bank, new.encryption_keys, true)
    }

    /// Adds a row to every table that has one for each bank.
    fn append_bank(&mut self, record: BankRecord, limits: ReferenceLimits) {
        self.get_participants_mut().banks.push(record);
        let totals = &mut self.totals;
        totals.banks.push(Default::default());
        totals.returns = totals.returns.iter().cloned().chain([Default::default()]).collect();
        let mut instant_limits = ReferenceLimits::DEFAULT_INSTANT;
        if self.rules.keeps_all_records {
            instant_limits.capacity = instant_limits.capacity.max(limits.capacity);
        }
        let policy = BankPolicy::new([limits, instant_limits]);
        Arc::make_mut(&mut totals.reference_policy).banks.push(policy);
        Arc::make_mut(&mut totals.key_directory).banks.push(Default::default());
        self.references.extend_tables(totals.banks.len());
    }

    /// The proofs of possession were verified with the request's signature.
    pub fn add_node(&mut self, new: &NewNode) -> Result<(), Rejection> {
        let participants = &self.totals.participants;
        let has_bank = new.bank.is_none_or(|bank| participants.find_bank(bank).is_some());
        require_condition(has_bank && new.validate_fields().is_ok(), Rejection::InvalidArgument)?;
        let NewNode { node, bank, signing_key, transport_key, addresses } = new.clone();
        let is_used = participants.nodes.contains_key(&node)
            || self.is_known_key(&signing_key)
            || self.is_known_key(&transport_key);
        require_condition(!is_used, Rejection::AlreadyExists)?;
        let has_capacity = participants.list_nodes().count() < MAX_LINKED_NODES;
        require_condition(has_capacity, Rejection::LimitReached)?;
        let record = NodeRecord { bank, signing_key, transport_key, addresses, is_removed: false };
        self.get_participants_mut().nodes.insert(node, record);
        Ok(())
    }

    pub fn remove_node(&mut self, node: NodeId) -> Result<(), Rejection> {
        let is_member = self.committee.find_node(node).is_some()
            || self.totals.participants.banks.iter().any(|bank| bank.member_node == Some(node));
        require_condition(!is_member, Rejection::InvalidArgument)?;
        self.get_node_mut(node)?.is_removed = true;
        Ok(())
    }

    /// A new bank precedes all other items that name it, and those supply its settings.
    pub fn restore_bank(&mut self, bank: BankId, record: BankRecord) -> Result<(), DecodeError> {
        let bank_count = self.totals.banks.len();
        match self.get_bank_mut(bank) {
            Ok(stored) => *stored = record,
            Err(_) if usize::from(bank) == bank_count && bank_count < MAX_BANK_COUNT => {
                self.append_bank(record, ReferenceLimits::DEFAULT_INSTANT)
            }
            Err(_) => return Err(DecodeError(format!("bank {bank} follows {bank_count} banks"))),
        }
        Ok(())
    }

    pub fn restore_node(&mut self, node: NodeId, record: NodeRecord) {
        self.get_participants_mut().nodes.insert(node, record);
    }
}

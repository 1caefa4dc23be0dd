//! Proves the blocks that precede a key change.
//!
//! An attacker may hold any number of retired keys, so their signatures prove nothing. The header
//! in the change's certificate commits to all its ancestors, which are verified from there downwards.

use std::collections::VecDeque;

use wulan_types::{BlockHeader, Digest, Height, Signable};

use crate::context::Context;

/// A longer chain drops its highest digests, and is verified again once the others are used.
const MAX_DIGEST_COUNT: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct HeaderChain {
    first_height: Height,
    /// The header digests of consecutive heights, from `first_height` on.
    digests: VecDeque<Digest>,
}

impl HeaderChain {
    /// Drops the digests below `height`. Returns the height of the next header that the proof of
    /// `height` needs, unless that is proven or follows every known change.
    pub fn find_missing_header(&mut self, context: &Context, height: Height) -> Option<Height> {
        while self.first_height < height && self.digests.pop_front().is_some() {
            self.first_height += 1;
        }
        if self.digests.is_empty() {
            let header = context.key_history.find_change_header(height)?;
            self.first_height = header.height;
            self.digests = [header.compute_digest(&context.get_committee().cluster_id)].into();
            self.verify_header(context, header);
        }
        (height < self.first_height).then_some(self.first_height)
    }

    /// Extends the proof of `first_height` with the uncertified headers that `list_headers` has at
    /// each height. No peer serves the header of a block that nobody has certified yet.
    pub fn add_own_headers<'a, Headers: IntoIterator<Item = &'a BlockHeader>>(
        &mut self,
        context: &Context,
        first_height: Height,
        list_headers: impl Fn(Height) -> Headers,
    ) {
        while let Some(height) = self.find_missing_header(context, first_height)
            && list_headers(height).into_iter().any(|header| self.verify_header(context, header))
        {
        }
    }

    /// Returns whether `header` is proven. If so, its parent is proven too.
    pub fn verify_header(&mut self, context: &Context, header: &BlockHeader) -> bool {
        let digest = header.compute_digest(&context.get_committee().cluster_id);
        let index = header.height.checked_sub(self.first_height);
        let is_proven = index.and_then(|index| self.digests.get(index as usize)) == Some(&digest);
        if is_proven && index == Some(0) && header.height > 1 {
            self.first_height -= 1;
            self.digests.truncate(MAX_DIGEST_COUNT - 1);
            self.digests.push_front(header.parent);
        }
        is_proven
    }
}

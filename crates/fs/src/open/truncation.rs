//! Gives a truncation its place among other nodes' saves.
//!
//! It is staged like a write, so the site hears of it late. But it cuts only what the file had when it was called:
//! what another node has saved since then came after it.

use std::sync::Arc;

use hawser_model::Content;
use hawser_site::View;
use hawser_tree::{LastSaves, Manner};

use crate::open::file::State;
use crate::open::stage::Piece;

/// The file as a staged truncation found it.
#[derive(Clone, Copy)]
pub(crate) struct Truncated {
    content: Content,
    saves: LastSaves,
}

/// What a save keeps of the file's present bytes, beyond those that its stage leaves.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Spared {
    Nothing,
    /// Those from this offset on, which were appended. They go to the end.
    Tail(u64),
    /// All, as a conflict copy: some are newer than the stage that cuts or [covers](crate::open::overlaps) them.
    Copy,
}

impl State {
    /// `rows` must be those that it has last observed.
    pub fn as_truncated(&self, rows: &View) -> Truncated {
        Truncated { content: self.base(), saves: rows.tree().last_saves(self.item.ino) }
    }

    /// A rewrite whose truncation has been saved already is still one, when it meets another node's.
    fn empty_again(&mut self, rows: &View) {
        let Some(unsaved) = self.unsaved.as_mut().filter(|it| self.shown && it.truncated.is_none()) else {
            return;
        };
        let is_rewritten = |then: &mut Truncated| {
            let now = rows.tree().last_saves(self.item.ino);
            now.rewritten_at != then.saves.rewritten_at && now.latest == Some(Manner::Rewrite)
        };
        unsaved.truncated = unsaved.refilled.take_if(is_rewritten);
        if unsaved.truncated.is_some() {
            Arc::get_mut(&mut unsaved.stage).expect("no save is in progress").leave_out_base();
            unsaved.overwritten.remove(0..u64::MAX);
            self.pages.outdate();
        }
    }

    /// Call it when the present version is to stay as a conflict copy. If that is a rewrite, and the file's maker
    /// has staged a whole file too, none of it is mixed in.
    pub fn keep_makers_file_apart(&mut self, rows: &View) {
        let Some(unsaved) = self.unsaved.as_mut().filter(|it| it.is_makers && it.truncated.is_none()) else {
            return;
        };
        let size = unsaved.stage.size(0);
        let has_gap = unsaved.stage.pieces(size, 0..size).iter().any(|piece| matches!(piece, Piece::Base(_)));
        if !has_gap && rows.tree().last_saves(self.item.ino).latest == Some(Manner::Rewrite) {
            Arc::get_mut(&mut unsaved.stage).expect("no save is in progress").leave_out_base();
            unsaved.overwritten.is_known_to_cover = true;
            self.pages.outdate();
        }
    }

    /// Readies the stage to be saved over the file as `rows` have it.
    pub fn order_truncation(&mut self, rows: &View) -> Spared {
        self.empty_again(rows);
        let Some(then) = self.unsaved.as_ref().and_then(|unsaved| unsaved.truncated).filter(|_| self.shown)
        else {
            return Spared::Nothing;
        };
        let (now, unsaved) = (self.as_truncated(rows), self.unsaved.as_mut().expect("it has a truncation"));
        // The site keeps no account of a file that it has not saved, or has taken over from another site.
        if now.saves.latest.is_none() && now.content == then.content {
            return Spared::Nothing;
        }
        let is_rewritten = now.saves.rewritten_at != then.saves.rewritten_at;
        let is_only_appended_to = !is_rewritten
            && now.saves.patched_at == then.saves.patched_at
            && (now.content == then.content
                || now.saves.latest == Some(Manner::Append) && now.content.size > then.content.size);
        let stage = Arc::get_mut(&mut unsaved.stage).expect("no save is in progress");
        if is_only_appended_to {
            if now.content == then.content {
                return Spared::Nothing;
            }
            self.pages.outdate();
            Spared::Tail(then.content.size)
        } else if is_rewritten && stage.forget_emptying() {
            // A later truncation has done its work.
            unsaved.truncated = None;
            self.pages.outdate();
            Spared::Nothing
        } else if stage.replaces_all() && now.saves.latest == Some(Manner::Rewrite) || now.content.size == 0 {
            // Of two programs that rewrite a file at once, the last to save wins.
            Spared::Nothing
        } else {
            Spared::Copy
        }
    }
}

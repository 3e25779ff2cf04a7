//! Forgetting. The reference keeps what is forgotten, and only marks it.

use hawser_model::{Action, Attrs, Body, Name, ObjectId, Op, Place, Seen, Time};
use hawser_tree::ConflictKind::Recovered;

use super::{Deed, Reference, Rule, Unread};

impl Reference {
    pub(super) fn begin_on_demand(&mut self, id: ObjectId, name: &str, attrs: Attrs, founded: Deed) {
        let place = Place { parent: ObjectId::ROOT, name: Name::new(name).expect("a valid name") };
        let line = self.begin_line(id, id.0, place, founded);
        self.add_version(id.0, line, None, (&Body::Directory, Time(0), attrs), founded);
        self.versions.get_mut(&id.0).expect("just added").dismissed_by = Some(founded);
    }

    /// The lines of an object that have not been forgotten, oldest first.
    pub(super) fn lines_of(&self, object: ObjectId) -> impl Iterator<Item = usize> {
        let is_known = |index: &usize| !self.versions[&self.lines[*index].head].forgotten;
        (0..self.lines.len()).filter(move |index| self.lines[*index].object == object).filter(is_known)
    }

    /// The attributes of a newest version at `place` that has these bytes, and is from the same site.
    pub(super) fn twin(&self, place: &Place, object: ObjectId, body: &Body, deed: Deed) -> Option<Attrs> {
        let lines = self.lines_of(object).map(|index| &self.lines[index]).filter(|line| line.place == *place);
        let mut heads = lines.map(|line| &self.versions[&line.head]);
        heads.find(|head| (&head.body, head.made.site) == (body, deed.site)).map(|head| head.attrs.clone())
    }

    pub(super) fn forget(&mut self, seen: Seen) -> Rule {
        let version = self.versions.get_mut(&seen.version).expect("it was made");
        let index = version.line;
        let (is_head, had_record) = (self.lines[index].head == seen.version, version.unread.is_some());
        if !is_head || version.dismissed_by.is_some() {
            version.unread =
                version.unread.filter(|it| it.is_open).map(|it| Unread { is_overdue: true, ..it });
        }
        if is_head {
            version.outlived = version.dismissed_by.is_some();
        } else if version.unread.is_some() {
            return Rule::ForgetMetRecord;
        } else {
            version.forgotten = true;
            if !had_record {
                return Rule::ForgetVersion;
            }
        }
        while let Some(last) = self.lines_of(seen.object).last() {
            let of_file = self.versions.values().filter(|it| self.lines[it.line].object == seen.object);
            let mut records = of_file.filter_map(|it| Some((it.unread?, it.line)));
            let is_kept = records.any(|(record, line)| record.is_overdue || record.is_open && line == last);
            let head = self.versions.get_mut(&self.lines[last].head).expect("it was made");
            if !head.outlived {
                return Rule::ForgetFork;
            } else if is_kept {
                return Rule::ForgetMetRecord;
            }
            head.forgotten = true;
        }
        Rule::ForgetFile
    }

    /// Applies an operation to a file of which nothing is known any more.
    pub(super) fn recover(&mut self, Op { seen, action }: &Op, deed: Deed) -> Rule {
        let Action::Write { version, body, mtime } = action else { return Rule::OnForgottenFile };
        let name = Name::new(seen.object.to_string()).expect("a valid name");
        let place = Place { parent: ObjectId::RECOVERED, name };
        let line = self.begin_line(seen.object, *version, place, deed);
        self.add_version(*version, line, None, (body, *mtime, Attrs::new(0o600, deed.uid, 0)), deed);
        self.lines[line].assumed_owner = Some(deed.uid);
        self.lines[line].note(Recovered, deed);
        Rule::WriteRecovers
    }
}

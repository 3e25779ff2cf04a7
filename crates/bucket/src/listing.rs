//! Reading a list of objects, a page at a time.
//!
//! Only the server's word ends a list: a page may have no keys, and still be followed by others. A list that cannot be
//! followed to its end is an error, since a short one would pass for a loss.

use std::collections::HashSet;
use std::io;

use roxmltree::{Document, Node};

type Objects = Vec<(String, u64)>;

/// The key and length of every object. `fetch` gets the first page, or the one that a continuation token names.
pub fn all(mut fetch: impl FnMut(Option<String>) -> io::Result<Vec<u8>>) -> io::Result<Objects> {
    let (mut objects, mut followed, mut token) = (Vec::new(), HashSet::new(), None);
    loop {
        let page = parse(&fetch(token)?);
        let (found, next) =
            page.ok_or_else(|| io::Error::other("the server's list of objects cannot be read"))?;
        objects.extend(found);
        let Some(next) = next else { return Ok(objects) };
        if !followed.insert(next.clone()) {
            return Err(io::Error::other("the server's list of objects goes round in a circle"));
        }
        token = Some(next);
    }
}

/// The objects in one page, and the token of the next.
fn parse(xml: &[u8]) -> Option<(Objects, Option<String>)> {
    let document = Document::parse(str::from_utf8(xml).ok()?).ok()?;
    let page = document.root_element();
    let object = |it| Some((text(it, "Key")?.to_owned(), text(it, "Size")?.parse().ok()?));
    let objects = page.children().filter(|it| it.tag_name().name() == "Contents").map(object);
    let next = match text(page, "IsTruncated")?.parse().ok()? {
        true => Some(text(page, "NextContinuationToken")?.to_owned()),
        false => None,
    };
    Some((objects.collect::<Option<_>>()?, next))
}

fn text<'a>(parent: Node<'a, '_>, name: &str) -> Option<&'a str> {
    parent.children().find(|it| it.tag_name().name() == name)?.text()
}

#[cfg(test)]
mod tests {
    use super::*;

    const LAST: &str = "<IsTruncated>false</IsTruncated><Contents><Key>a</Key><Size>7</Size></Contents>";
    const EMPTY: &str =
        "<IsTruncated>true</IsTruncated><NextContinuationToken>x&amp;y</NextContinuationToken>";

    fn page(body: &str) -> Vec<u8> {
        format!("<ListBucketResult xmlns='urn:s3'>{body}</ListBucketResult>").into()
    }

    #[test]
    fn an_empty_page_is_followed_by_its_token() {
        let listed = all(|token| Ok(page(if token.as_deref() == Some("x&y") { LAST } else { EMPTY })));
        assert_eq!(listed.unwrap(), [("a".to_owned(), 7)]);
    }

    #[test]
    fn a_list_that_cannot_be_followed_to_its_end_is_an_error() {
        for body in [EMPTY, "<IsTruncated>true</IsTruncated>", ""] {
            assert!(all(|_| Ok(page(body))).is_err(), "{body}");
        }
    }

    #[test]
    fn a_page_that_is_cut_short_or_has_any_bit_flipped_never_passes_for_a_shorter_list() {
        let whole = page(LAST);
        for bit in 0..whole.len() * 8 {
            let mut garbled = whole.clone();
            garbled[bit / 8] ^= 1 << (bit % 8);
            assert!(parse(&garbled).is_none_or(|(objects, _)| objects.len() == 1), "bit {bit}");
            assert_eq!(parse(&whole[..bit / 8]), None);
        }
    }
}

//! Nodes that run, but that their peers refuse. No wait mends that, so an operator is told first.

use crate::Survey;

impl Survey<'_> {
    /// In words: one cause, and the step that ends it.
    pub fn shut_out(&self) -> Option<String> {
        self.old_release().or_else(|| self.refused_certificate())
    }

    fn old_release(&self) -> Option<String> {
        let newest = self.active_statuses().max_by_key(|it| it.1.format)?.1;
        let old = self.active_statuses().filter(|it| it.1.format_max < newest.format);
        let names = self.names(old.map(|it| it.0.into()).collect());
        (!names.is_empty()).then(|| {
            format!(
                "The release on {names} is too old to serve beside {}. Install {} there.",
                newest.name, newest.release
            )
        })
    }

    fn refused_certificate(&self) -> Option<String> {
        self.active_statuses().find_map(|(_, node)| {
            let mut peers = self.cluster.active_nodes().map(|it| &it.1.name);
            let (peer, why) = peers.find_map(|it| node.certificates_refused.get_key_value(it))?;
            Some(format!(
                "{} cannot talk to {peer}: {why}. Give both the same ca.pem, and certificates that \
                 it has signed.",
                node.name
            ))
        })
    }
}

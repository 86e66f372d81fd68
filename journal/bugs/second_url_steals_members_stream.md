# A member that was added under another's second URL kept breaking that one's streams

Status: fixed.

**Found by** a failure of `status_fails_for_a_member_whose_url_leads_to_another_server` on a busy machine.

**How it showed.** After `member add` with a URL that led to an existing member, the others lost their streams from that member every 60 ms. In a store of two voters, the mistaken member could then not always be removed: "too few healthy voters".

**Cause.** A member keeps one stream for each caller. The call that was meant for the new member replaced the real one, and its caller then hung up on seeing who had answered.

**Fix.** A call names the member that it means. Any other says who it is, and keeps the stream that it has.

**Test.** That test now also counts the lost streams.

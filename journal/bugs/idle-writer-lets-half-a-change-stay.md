# An idle writer lets half a Samba client's change stay
Status: fixed

**Found by** the reviewer of [what SMB cannot tell](../verdicts.md#single-records-through-smb).
**Cause.** `abandon` kept a dropped handle's records if another program had the file open for writing. That does not show that it has seen them.
**Fix.** The state machine is told of reads. An open alone counts only if the file has been read since, its length has changed, or that open's reads do not reach the node.
Records beside another's writes still stay. To part those needs each handle's ranges, and changes `departed-samba-writers-records-go-to-a-copy`.
**Test.** `tests/defects/samba/idle-writer-lets-half-a-change-stay.sh`.

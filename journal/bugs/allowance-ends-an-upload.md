# An upload was refused as its slot's allowance ran out

A sender's count of bytes for a slot is dropped two slots after its first upload. An upload that was under way just then got 429, "at its limit of 0 bytes", since its claim had ended.

`TestTheSizeLimitIsTheSameInEveryEncoding` failed twice on a starved machine. I first suspected memory that an earlier request still held. Both failures came at 24.9 s, which gave it away.

The count now goes to zero at that moment, and the claim ends once no upload can still be using it.

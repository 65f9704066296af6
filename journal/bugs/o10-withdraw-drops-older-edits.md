# O10: `roster withdraw` dropped the edits of a file that had been overtaken

**Found** by a tester, a model, in the code. A test of the command then showed it.

**How it showed.** A relay that has missed a change, or approved its rival, keeps a file that is not in force. Status advises `roster withdraw`, which wrote over that file's edits without a word. An `[on_chain_builder]` among them had been in effect.

**Cause.** [O2's fix](o2-withdraw-undoes-edits.md) takes edits only from a later file. In another, a setting that differs may be an edit, or what the change replaced.

**Fix.** The command cannot know which, so it refuses, shows the first difference, and says how to install the roster by hand. A file with none is replaced as before.
At first it looked only for added lines, and a second tester, a model, had a removed `close_at` come back on running relays (`TestWithdrawingUndoesNoEditThatAddsNoLine`).

**Test.** `TestWithdrawingDropsNoEditOfAFileThatWasOvertaken` failed before the fix.

**Cost.** The command also refuses if the missed change itself altered such a setting.

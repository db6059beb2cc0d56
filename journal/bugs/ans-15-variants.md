# ANS-15: a printed variant was not the one that was searched

**Found by** two models that tested 0.4.0. With `distinct = true`, variants of a small design had up to 5e16 positions.
With a gate, a variant did not start at its hardest position.

**Cause.** The output listed only the classes that a goal names in `interchangeable`, so the others fell apart. The optimizer
skipped starts that cover a gate, because a grid cannot show them.

**Fix.** The output lists each class that the default would split or merge. A covered gate becomes `allowed` masks, by the
function that the [hardest start](ans-8-covered-gate.md) uses.

**Failed attempt.** Listing only the classes that the design itself lists keeps new pieces distinct. The second model showed
that such variants are too large to solve, because the optimizer had searched them as identical.

**Cost.** None.

**Tests.** `DesignOptimizerTest.StartsAVariantOnAGateIfThatIsHardest` and `KeepsTheIdenticalPiecesOfTheDesign`.

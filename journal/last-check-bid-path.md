# The last check of the bid path

It has found [one wrong answer](bugs/failed-twin.md), which is fixed.

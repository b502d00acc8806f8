# Rehearsing the surge

**The question, written before the run.** Does a tenth of `surge` keep its promises, with 99% of the 12,000 who are cut off back on a relay
within 15 s? And what does each role use at the peak, so that the whole country can be given the fewest machines that hold it?
One machine cannot say: a fortieth fills 32 cores, and a four-hundredth filled three.

**The second question.** Do the promises hold at that size when machines really lose power, and a site is cut off, at the peak?

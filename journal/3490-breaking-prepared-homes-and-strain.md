# 3490: Breaking prepared homes and strain

**Result.** A flood at portals could steer far more people than [3310](3310-a-slow-portal.md) reasoned. That is mended, as is a stampede at lifelines.

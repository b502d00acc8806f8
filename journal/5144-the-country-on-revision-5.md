# 5144: the whole country on revision 5
